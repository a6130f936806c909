# Small sites that stopped

Found by: the independent review of 068da50.

**How it showed.** A site that had shrunk stopped using the origin for good in three ways.

| When | The cause | The fix |
|---|---|---|
| After a restart, if its seeds had been retired | A restarted coordinator counted every unlisted seed against its majority. | Seeds that the site has seen go are left out. Others count for `--dead-after` at most. |
| After a pause or a restart, with fewer machines than `--bootstrap-expect` | The setting applied to every start. | The roster records the most members that the site has had, and that counts. |
| After most machines had moved to another site | An answer under another name restarted `--split-wait`. | That holds only for a wrong key, or a seed that was never a member. With no `--split-wait`, run `kettle give-up`. |

**The cost.** `--bootstrap-expect` no longer holds back a disk from a time when the site had already been that large. Such a node
still needs a majority of that roster.

**Tests.** `TestRetiredSeedsDoNotStopARestart`, `TestBootstrapExpectDoesNotStopASiteThatHasShrunk` and
`TestOnlyAMajorityGivesUpMembersThatHaveAnotherKey`.
