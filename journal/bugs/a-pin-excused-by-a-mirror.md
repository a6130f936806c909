# A pin excused by a mirror

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** A machine had pinned a repository that the hub then deleted. The same files were published too, and their keepers were
lost. `drain` exited 0 on that last copy.

**Cause.** A pin was excused if its identifier was published, on the belief that the drain had seen to its keepers. It had not, unless the
machine had every file under the published list's own keys.

**Fix.** A pin is excused only if this drain has handed the release over, or two other machines say that they keep it. A pin of a repository
or a URL is never excused, since keepers do not answer for that name.

**Then.** A tester of this fix let both keepers' copies decay, and the drain took their word. It now has them hash their copies, and waits
while they repair them from the pin. A pinned single file was refused although it was kept, since its pin has its folder's identifier. See
`TestADrainOfAPinnedReleaseHasItsKeepersCheckTheirCopies` and `TestADrainPassesAPinnedFileThatOthersKeep`.

**Cost.** A drain fails for a pinned published release while it is short of a keeper. Run it again once the copy is replaced.

**Tests.** `TestADrainFailsForAPinnedRepositoryThatIsAlsoPublished`, `TestADrainFailsForAPinnedPartOfAReleaseWhoseKeepersAreLost`.
