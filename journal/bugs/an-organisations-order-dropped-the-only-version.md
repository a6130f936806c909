# An organisation's order let go of a repository's only version

Found by: an independent test of watchers and orders

**How it showed.** While a new commit of org/a was on its way, one of org/b arrived, and `gc` took the only whole org/a.

**Cause.** Stand-ins were chosen among all copies of the order.

**Fix.** They are counted and chosen for each repository, as are the copies whose room a new version may take.

**Test.** `TestAVersionStandsInOnlyForItsOwnRepository`.
