# A digest that stopped an addition

Found by: the author of the fixes for origins, attacking those for access.

**How it showed.** A user listed a file's digest in a private repository, and began to pull that. From then on `add` refused the file on that machine.

**The cause.** A private pull marks every file of its listing before any byte comes, and [`add` honoured every mark](a-private-file-added-again.md).

**The fix.** That rule is there so that nobody opens by mistake what they got from Kettle as private. So a file does not bind an addition if it was
not whole on the node before, no private listing there has delivered it, and each of its marks is explained by a listing that only names it. Any
other mark, such as that of `add --private` or of a listing that has been removed, binds as before. The marks stay, so other repositories still
have to prove that they have the file.

A tester of this fix found that the copy which an interrupted `add` had left bound the next one. The ledger now notes that it came by an addition.

**The cost.** A true private file that the machine has only listed, and that its user got in some other way, is now opened by a plain `add`, as it
always was on any other machine. Only its repository's serving it could tell the two apart, and `add` has no token to ask with.

**The test.** `TestADigestThatIsOnlyListedPrivatelyDoesNotStopAnAddition`.
