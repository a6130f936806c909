# A resume under another token

Found by: a tester, on real daemons.

**How it showed.** Part of a private file was downloaded by its branch, `rm` removed the listing, and the branch moved. A resume under another token, at another endpoint, got the new version's tail.

**The cause.** The machine's ledger names a private download with its token, since any user can ask what it has under a name.

**The fix.** It is also recorded without the token, in `served/readers`. That is read only in the fleet's search for an earlier version, which a user can begin only by naming the file's present digest.

**The cost.** One more synced write for each private file that is downloaded by a branch, once a day.

**The test.** `TestNoResumeUnderAnotherTokenJoinsWhatNoListingRemembers`.
