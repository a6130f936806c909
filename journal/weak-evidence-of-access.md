# Three kinds of weak evidence of access

0.3.0 listed three leaks as having no acceptable fix. Each had been tried in a form that cost too much. This entry records the forms that were built instead.

## A copied history on a hub with no `_id`

Whoever takes over a private repository's name can push a copy of its git history. The copy has the same commits, and only pointers to the large files. It got those files from the fleet.

| Option | Result |
|---|---|
| A realm for each token (tried for 0.3.0) | Safe, but a second colleague cost a second copy: 2 MiB for 1. |
| A `HEAD` for each file (0.2.0's first form) | A mirror that answers from the pointer passes. |
| One byte of each file, when the file is delivered | Every machine makes the request, unless the coordinator gets another table. Ranges, lenders and restricted additions each need the check too. An outage needs a second kind of record. Not built. |
| One byte, only if some node holds the commit's files for another token | Costs the first reader nothing. But a holder that is switched off is not asked, and serves the heir when it returns. Absent evidence is not evidence. Not built. |
| **One byte of each file, in the token's first lookup of the commit** | Chosen. |

A lookup is made once for the site, every way in begins with one, and no grant exists without one. So the check is in one place, and the grant is its record: a later agent asks the
fleet whether the token has had one. The cost, on such hubs only, is one request and one byte for each token and large file. A site's origin bytes in the tests rose by exactly
that, as from 4,194,427 to 4,194,429 for two tokens.

What I had not expected: two tests that stall one file to hold a pull halfway now stalled its lookup, so the other files did not arrive either. That is the price of a check that does not depend on which files are chosen.

## A refusal under another name

In an outage, a token that had been refused `org/new` still got `org/old`, and one that had been refused `s3://b/p/x` still got `s3://b/p/`.

| Option | Result |
|---|---|
| Any refusal suspends all of that token's grants at the origin | Covers a new name that nobody has listed. But one typing mistake with a fleet's shared token ends the grace of every private repository, against the promise that a yes lasts. It stops no thief either, who need only not ask. |
| Ask the hub again at once for each suspended grant | Only the refused node has the token, and it knows only its own names. Each typing mistake costs a burst of requests. |
| **Suspend what is known to be the same files** | Chosen: the shorter prefixes, and the names that have had the same `_id` or commit. |

The node with the old name's listing may never have seen the new name. So every node replies to a search with each repository that it knows to have been refused under another name, and the coordinator matches those to the listing.
That needs no new record. A refusal of a name that no node has listed still suspends nothing; to the fleet it is a loss of access that nobody has asked about.

## A short password's hash

Whatever lets a second machine recognise a secret, with the origin down, also lets that machine test guesses. A key from the fleet key does not help, and a slow hash only slows them.

A hash keyed by each node had been tried and dropped, because no refusal then reached another node's grant, and because every test's token was short. Two changes made it usable:

- It applies only where people choose the secret, to registries and object stores, and only below 20 characters. Hubs issue their own tokens, and the promises about a refusal and a shared lookup need one fingerprint for those.
- The refusal also travels under the user's name, which is no secret, and suspends that user's grants on every node.

The cost is a lookup for each machine, and a grace only where the password was used. Somebody who gives a wrong password for that user suspends the grace too, which is a wait and no leak.

## A short hub token

The same cure was built for hub tokens of under 20 characters (363589d5), and taken back. A hub's token names no user, so all short tokens of one hub shared a login. No peer could then test a guess.
But nine tests of `tests/security` failed, and some with the hub in good health:

- A private release could not be pulled by its identifier on a second machine. A node offers that listing only to a fingerprint that it knows to have had it.
- A hub with no `_id` sent its one-byte proofs again for each machine.
- In an outage, no machine served a token that had been used only elsewhere. And one caller's wrong short token suspended every other caller's grace.

| Other options | Why not |
|---|---|
| Refuse short tokens | Every fleet whose mirror has one would stop at the upgrade. |
| A slow hash | It slows a guess, and a short token has few. |
| A salt that the hub gives only to the token's holder | A machine that first sees the token in an outage cannot get it. |
| A password-authenticated exchange between nodes | It hides the hash, but each exchange still answers one guess. Limiting those lets any caller lock the owner out. |

No design can tell the two cases apart. In one, a machine is given the right token for the first time while the hub is down, and must be let in: that is the grace. In the other, a peer has guessed that token, and runs the same program.
The other nodes see the same messages, so the peer learns whether it was right. Only the grace, or short tokens, could go. Both are worth more than hiding a made-up token from members, which are trusted with every private file anyway.
