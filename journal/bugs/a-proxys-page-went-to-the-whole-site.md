# A proxy's page went to the whole site

Found by: an independent test of the clients.

2027-01-09

**How it showed.** One machine's proxy answered with a page for signing in, and status 200. That machine exited 0 with the page as `vocab.txt`, and so did one with no proxy that pulled just then.

**Cause.** The name of a text got the benefit of the doubt, since servers guess `text/html` for many. The site shares a URL's lookup and download, whatever each machine's proxy.

**Fix.** Behind a proxy, what has both the type and the start of a page is no text file. It counts as that machine's outage, so another asks.

**What is left.** The name of a page, and a proxy that no variable names. To put the proxy in a URL's question would keep the first to its own machine. It was not tried: it would cost a copy for each proxy, and memory would still share the page in an outage.

**Other places checked.** The hub's files and a registry's have digests, and a store's need its ETag.

**Cost.** Behind a proxy, a real page under the name of a text, or with no extension, waits unless its URL has `#sha256=`.

**Tests.** `TestAProxysPageIsNoTextFile`. `TestAProxysPageIsNotTakenForThatOfAScript` is an expected failure.
