# The names of a pin

Found by: testers of access and of names, on real daemons.

2027-01-06

**How it showed.** The hub had closed a repository that one machine had pinned. Pulls of a branch or tag exited 3 or 4 if that machine had pulled the release only by its identifier. They also did
while it was away, if it had first pulled the tag after the pin.

**The cause.** A pin is of a commit, but answered only for the names in its own node's catalog, and announced those only as it was made.

**The fix.** Nodes reply with the names that they have for pinned commits. The pinning node saves them, so they outlast the machine that is handing over. A refusal that no pin answers by name is tried
again under the commit, which covers a name that another machine learns later. A node announces each name that it learns for a pin of its own.

A test of this showed that such a pin was of no use to a machine that lacked the files, on a mirror without `_id`. The roots had been saved only under the identifier. That has [its own entry](a-pin-by-identifier-without-proof.md).

**The cost.** A second search, of up to 2.5 s, for a refused name that once meant a pinned commit.

**Tests.** `TestAPinThatWasHandedOverByIdentifierAnswersForItsBranch`, `TestAPinAnswersForItsBranchWhenTheNodeThatPulledThatHasGone`,
`TestAPinAnswersForATagThatAnotherNodeFirstPullsLater` and `TestARevisionThatIsPulledAfterItsPinIsAnnounced`.
