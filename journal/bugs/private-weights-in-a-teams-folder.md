# Private weights in a team's folder

Found by: a tester of the clients, on real daemons

**How it showed.** Two users with access pulled a gated model into one cache, on another disk than the node's. Both pulls exited 0, and the first user
could no longer read the weights.

**Cause.** A private copy has mode 0600. The second pull could not use it, and renamed a copy of its own over it.

**Fix.** A pull does not replace another user's unreadable file of the right size with private weights. It exits 7, and says how the owner can let it in.
It cannot pass the old owner on to the new file instead, since it cannot read the old one: anybody could leave a file there as bait. A right copy that
has been opened to named users is kept, by their pulls, its owner's and root's, even where a link could replace it.

That first fix still took the file away wherever a readable one could not be kept: with `--copy`, after `chmod a+r`, under a default ACL, or if an earlier
build had linked it three times. A tester of the fix found those. Now a private file that replaces one with the right content lets in that one's owner and
named readers, who have the bytes already. Where there are no ACLs, the pull fails.

**Cost.** The second user needs a folder of their own, or the owner's `setfacl`.

**Tests.** `TestAPrivateFileThatIsReplacedKeepsItsReaders`, `TestBaitAtAPrivateFilesPathBringsItsOwnerNothing`,
`TestAPullTakesNoPrivateCopyAwayFromAnotherUser` and `TestUsersWhoPullIntoOneFolderAllKeepItsPrivateLink`.
