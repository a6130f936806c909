# What the trials excused, and what they blamed wrongly

Found by: a review of the judges, and fresh seeds.

2027-01-09

| Too lax | Now |
|---|---|
| Any failed `add` after a machine had ever been retired, and any failed `publish` after any had | Only while that machine may still be drained. The trial records each `drain --undo`. An `add` must exit 2 and say so. |
| A wait for `give-up` after any two restarts | Only if the second began before the first had rejoined |

| Seed | What the model did not know |
|---|---|
| 407252056 | `add --private` refuses files that are public already. |
| 407252092 | A `pin` that exits 5 covers the files that were there, and no later ones. |
| 500019 | A wiped machine waits for a seed. |
| 500046 | `add` exits 5 without most of its site. |
| 500058 | A folder of 3,000 files has its record in a file. |
| 500066 | A disk that was copied during a job keeps the hold for an hour. |
| 500153 | A site whose disks have all been wiped needs `kettle init` again. |
| 500178 | A web seed denies no identifier while a machine is away. |
| 500205 | A pinned commit does not take the cache's branch back. |
| 500372 | Users' additions may fill only half of a store. |

Of 389 fresh trials, nine failed. Eight are above. In seed 500287 Kettle was at fault: on a hub with no `_id`, two commits of a repository that had turned public each fetched the file that they share.
`TestTwoCommitsOfARepositoryThatHasTurnedPublicCostOneCopy` shows that, and is expected to fail.

**The test.** `TestTheModelObjectsToEachFlawAndToNothingElse` has a case on each side of the rules about `add`, `publish` and wiped machines. The other seeds were replayed.
