# A commit that was asked for early was withheld

Found by: an independent test of the fix.

**How it showed.** A commit was asked for before the hub had it, and later pulled by its branch. In an outage the branch could be pulled, but the commit could not.

**The cause.** To allow for wrong clocks, a refusal outranks listings of up to 30 minutes later, unless a yes takes it back. A branch's listing took back only the branch's.

**The fix.** It also takes back an earlier refusal of the commit that it names.

**Other places checked.** That alone broke `TestAnAdditionWithAPrivateFileIsForThatRepositorysReaders`: a search for an identifier went on skipping the commit for ten seconds. That record is now dropped too. It grants nothing.

**The test.** `TestABranchsListingTakesBackTheRefusalOfItsCommit`.
