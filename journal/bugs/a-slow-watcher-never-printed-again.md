# A slow watcher never printed again

Found by: an independent test of watchers and orders

**How it showed.** With `--keep 3`, a step every 4 s and 6 s to fetch one, it printed the first five of 20.

**Cause.** It always fetched the oldest live tag, which was the next to be retired.

**Fix.** After a loss it fetches a later tag ahead of its turn. [The design](../which-version-is-next.md) has the options and costs.

**Test.** `TestAWatcherThatIsSlowerThanRetirementGoesOnPrinting`. Its first bounds were guesses, which the first design missed; it asks for half of what the link allows.
