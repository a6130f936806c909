# No evidence, no delivery

2027-01-10

Two answers of a plain URL were delivered with exit 0, although nothing showed that they were the file.

## A body that ends by closing

An HTTP/1.0 server gave no length, and closed after 1 MiB of 4. The manual admitted that such a cut "cannot be noticed". That is true of the cut, but the kind of answer is plain from its headers.

| Design | Why not |
|---|---|
| Read it twice, and compare | A proxy with a size limit cuts both reads at one place. It also costs a second copy. |
| Trust TLS's closing alert | Go reports a clean end without one, and many servers send none. |
| **Refuse it before its first byte is stored** | Chosen. A size from a `HEAD`, a checksum or `#sha256=` lifts the refusal. |

The refusal ends only that machine's pulls, since its own proxy may have dropped the length. The node now checks a stated digest of such a download itself. Before, only `pull` did, after the file had been stored.

## A web page

A proxy's login page was delivered for `download.php`, and to every machine that pulled just then. [Earlier fixes](bugs/a-proxys-page-went-to-the-whole-site.md) went by the URL's name, and by whether a variable names a proxy.
Neither is evidence: a transparent proxy has no variable, and answers for any name. So a page now needs a digest or a checksum, under every name, and the test for a proxy is gone.

The first idea was to refuse `text/html`. But that is PHP's default type, so it would refuse the very scripts that stream weights. The first kilobyte decides: it starts as an HTML document, or it is text with
that type and a common tag. A vocabulary that begins with `<s>`, and a template that is served as plain text, still come. A notice with no markup at all cannot be told from a short text file.

A page under a name such as `.html` exits 2, since the user probably meant it and a wait would never end. Under any other name it counts as an outage, so that another machine asks.

One hole showed only on reading the code: a response that was cut after `<!do` passed the test, and its rest was fetched by a range, which is not examined. Such a start is now thrown away.

## What no system can see

A writer that rests halfway, a prefix that is half replaced, and a flipped bit with no checksum give exactly the answers of a sound origin. Their tests were expected failures that could never pass, and are deleted. The fault model has them.

An ETag that only looks like an MD5 and a proxy that damages every read [cannot be told apart either](bugs/a-made-up-etag-of-one-part.md), so that pull still fails. It now says that the file cannot be checked, and exits 2 in place of 8.
