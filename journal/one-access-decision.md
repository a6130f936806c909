# One access decision

**The problem.** Whether a caller may have a release was decided in five places: the coordinator's choice among remembered listings, its check of a grant, the permit,
the endpoint's cache, and a node without a coordinator. Each read different records, and they could be tested only through whole daemons. Streams, lazy mounts and more origins were about to add more.

Writing the rules down in one place showed that they had drifted. A node without a coordinator gave a remembered public listing to a token that had been refused it, and for a
revision that was gone. The coordinator gave neither.

Three things also made the code hard to follow. A listing carried the dates of whichever caller had last been given it. A refusal was a field of the question `FindPin`. And the ledger knew only callers,
so a deleted revision was stored as the refusal of an invented one.

**What was built.** `access.Decide(evidence, now)` returns allow, wait or refuse, with one of 17 reasons. `access.Learn` says what a listing adds to the ledger. Neither does I/O, and both have table tests.
The coordinator makes its messages from the reason, where it used to test the conditions a second time.

**Options.**

| Question | Options | Choice |
|---|---|---|
| One function or two | A permit's evidence and memory's have almost nothing in common. | One, with the origin's state choosing the half. A door then cannot use memory while the origin answers. |
| How the coordinator chooses among listings | Take the best one that is allowed, or the best that no refusal rules out | The second, by deciding with an endless grace first. Otherwise an older commit would stand in for a newer one whose grant has run out. |
| How a refusal travels | A message that every member acknowledges, or one that nobody does | Nobody does. The search for a pin follows on the same links, and each node handles both in order, so that search's replies are the acknowledgement. |
| The ledger's format | A table for each kind of refusal, or one table with typed keys | One table. The bounds, the traces and the handling of damage stay written once, and no data folder needs converting. |
| The file marks | Fold them into the ledger, or keep them | Kept. They are what makes a damaged ledger fail closed. |

My first plan sent every member's refusal on at once. Equal `FindPin` questions used to be merged for free, and without that 900 members who share one refused lookup would cause 810,000 messages.
The coordinator now sends equal refusals once in 250 ms, unless the origin has given a listing in between.

**The comparison.** Commit dfa2c2bc has the old rules beside the new, in `internal/core/coordinator/lookup/old_rules_test.go`.

| Rules | Cases | Differences |
|---|---:|---:|
| Memory: up to four listings and four nodes' reports, with ages at each limit and a nanosecond to either side | 1,000,000 | 0 |
| A permit | 200,000 | 0 |
| What a listing adds to the ledger: every combination of nine flags, at four kinds of origin | 2,048 | 0 |

Each of the twelve reasons about memory came up at least 16,000 times. Three mistakes that I planted were found by seeds 2, 37 and 280. The old rules for memory were copied, and the others transcribed.
The comparison does not cover the gathering of evidence, which the tests of whole nodes do.

**What is still outside it.** Whether a file that is private elsewhere may be borrowed (`private.go`), which listing a node offers to a search (`memory.go`), and what a renewal makes of a commit that has gone (`renewal.go`)
are still decided beside the requests that they need. A listing still has two flags that describe one lookup, `Guarded` and `Unsure`, because the origins return nothing else.
