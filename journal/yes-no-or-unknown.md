# A probe says yes, no or unknown

**The problem.** Three probes each sorted errors into "public" and "private" in their own way. Independent tests showed a login page and a 404 taken for access, and a 429 or a 503 stored as "private".

**Yes** needs the file's digest, size or first byte (`Request.Prove`). **No** is the origin's own refusal. All else is **unknown** (`httpclient.Probe`).

**What a caller gets who has a yes, while the anonymous probe is unknown.**

| Option | Why not |
|---|---|
| Fail the lookup, and try again | Docker Hub limits an address for hours, and users log in for that very reason. |
| Private, as before, but close nothing | The next public listing has another owner, so the site fetches the file again: 2.00 copies. |
| Private, under the owner of that commit's public listing | Chosen: 1.00 copies, whichever way the question is later settled. |

Such a listing is `Unsure`. That is passed between nodes and never saved, and a node of 0.2.0 takes it for private.

**What it risks.** On an origin with no `_id`, whoever inherits the name and has the very commit could get files that were fetched while it was unsure. A private heir with that commit could already.
