# A tag that was bound to cache

Found by: the project's own tests of power cuts, and then an independent test of publishing.

2027-01-09

A site was killed just as a tag was bound. After the restart the tag was the latest, `gc` removed both copies, and every pull of the bare name waited for ever.

A keeper held a proposal's files only in memory, and for a minute by its clock. A leader refused older proposals by its own clock, which a wrong clock defeated.

A keeper now writes each proposal to its disk before it says that its copy is whole, and lets go only once the voters have committed a lapse.
[The design](../binding-only-what-is-kept.md) has the alternatives and the costs.

Four other ways to end a copy had the same gap, and now respect open proposals: an `unpublish` of an earlier publish of the same files, a trim, a drain, and the withdrawal
of a second publisher of the same tag.

`TestATagThatIsBoundAfterItsKeepersHaveRestartedHasTwoCopies`, `TestCopiesThatWereFreedAreNeverBoundWhateverTheClocksSay` and
`TestAnUnpublishSparesTheCopiesOfAPublishThatIsAboutToBeBound` show it.

The other waits on the way to exit 0 that ignore a timeout were read too. A keeper waits 2 s to save an `unpublish` before it removes the files, and must go on, since a full disk takes nothing
until then. `rm` waits 5 s for the coordinator's replicas, which only saves the site a later wait. Neither is part of a promise.
