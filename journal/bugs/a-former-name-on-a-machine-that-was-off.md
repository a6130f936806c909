# A former name, on a machine that was off

Found by: a tester of the fix for [a former name](a-former-name.md), on real daemons.

**How it showed.** A token was refused a renamed private repository while the machine that had pulled it by its other name was off. In an outage it got the weights by that name. So did an S3 key, by
another spelling of a prefix.

**The cause.** Names were joined only when the refusal came, and by the machines that heard it.

**The fix.** The coordinator joins them again when memory is used. If the token has been refused anything since it was last let in, it searches for the other names of the listing's `_id`, and
then for the verdict under each. The name by which the hub described a listing counts too, and one that has passed to another repository does not. For S3, the other names are the prefixes above that the key has had, and every node keeps a refusal
under each prefix that encloses it, down to the eighth.

If a machine that answered the first search misses a later one, they all begin again (`TestAMemberThatIsLateWithTheOtherNamesOpensNothing`).

Keeping verdicts by `_id` would not have done, since the machines that hear a refusal may not know it.

**The cost.** Up to two more rounds of searches for such a token's lookups in an outage. A reply has one more field, and the refusal of a prefix takes up to nine more lines of the access log.

**Still open.** If no machine that answers has seen the refused name, nothing links it to the other, and the hub's refusal names no `_id`. We know of no fix (`TestARefusalCountsUnderANameThatNoMachineHasSeen`).
Listings that were public are not joined in an outage. Some anonymous caller has nearly always been refused something, so every public pull would pay for the searches, and a name that was given up could close it to all.
That fix is possible, and has not been tried (`TestAPublicRepositoryIsClosedUnderAFormerNameWhoseMachineWasOff`).

The fix also closes too much in one case. A 404 for the new name from before the rename counts, since nobody knows when the name changed (`TestARefusalOfANameThatDidNotExistYetClosesNothing`).
To ignore refusals from before the first listing by that name would let in a token that lost access just then, which is worse than a wait.

**Tests.** `TestARefusalCountsUnderAFormerNameWhoseMachineWasOff`, which now goes through a real outage, `TestARefusalCountsUnderTheNameThatTheHubGaveARepository`,
`TestARefusalCountsUnderAnotherSpellingWhoseMachineWasOff` and `TestANameThatHasPassedToAnotherRepositoryClosesNothing`.
