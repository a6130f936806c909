# A missing commit is no yes

Found by: a developer who attacked another's fix on real daemons.

2027-01-06

**How it showed.** A caller kept a listing, lost its access, and got the weights 70 s later. The repository had been gated and squashed, or
deleted and its name taken by somebody else.

**The cause.** "No such revision" renewed a permission, in the belief that only readers are told that.

**The fix.** When the commit has gone, the hub is asked for the default branch, and must let the caller read that. Any renewal must also
come from the same repository as the listing, as far as the hub's `_id` shows, and a public one does not inherit from a private one.

**The cost.** One more lookup for each renewal after a forced push. A private pull ends if its commit has gone and there is no `main`.

**The test.** `TestACommitThatIsGoneRenewsOnlyAReadersAccess`.
