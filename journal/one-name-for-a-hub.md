# One name for a hub

**The problem.** In an outage a machine is given another machine's listing. That is right only if both use the same hub. Sites often reach one hub by different
URLs, so 0.3.0 tried to work out which hubs were the same. Two tests that were expected to fail showed the result: a site that remembered nothing of a name got another
hub's files, with exit 0.

0.3.0 had five rules for this:

| Rule | What it missed |
|---|---|
| Believe the hub that most members use | A member with a dead hub of its own was given the majority's listings. |
| Believe a site whose hub has listed some commit alike | Any mirror of one public repository passes. |
| Believe a site whose hub gives the same `_id` | Mirrors copy it, or give none. |
| Distrust a site whose hub lists a commit differently | Two hubs seldom share a commit. |
| Compare where the hub's name resolves on each member | An IP address that leads to two servers; a site of two. |

Each rule only ranked a doubtful listing last. It was still delivered when there was no other.

**Options.**

| Option | Result |
|---|---|
| Share only between equal URLs | Safe. But sites with their own mirror address could never stand in for each other, and had no way to say that they may. |
| Have a second member repeat each lookup before its result may be remembered for others | One more request for each commit, and a release that one machine had pulled would be lost to the rest in an outage. Two members behind one wrong route still pass. |
| **The operator names the hub** | Chosen. The default, the host, port and path, is right for most fleets. |

**Where the name is checked.** My first plan was to filter replies at the coordinator, by the name that each member's session had stated. That leaves a member whose report has yet to
arrive, and needs a second path for other sites and a third for refusals. The name is now part of the question, as an object store's realm already was. Equal questions share
an answer, and a node that is asked about another hub replies that it knows nothing. That one comparison covers listings, pins, grants and refusals, in every site. All five rules were deleted.

Live lookups are still shared only between members with the same URL and proxy. A proxy's 429 or 503 should not be taken for the hub's by a member that goes another way.

**What it costs.** Sites that reach one hub by different URLs must set `--hub-name`, or they wait out an outage; `status` and `doctor` say so beforehand.
The first default left out the path. But Artifactory serves several hubs under one host and port, and those would have shared listings until somebody named them. An address that leads to two servers with no certificate cannot be observed, and is in the fault model.
