# A branch squashed twice

Found by: a tester of the clients, on real daemons

**How it showed.** A trainer pushed and squashed twice during one pull of `main`. The pull exited 3, "no such revision", although the branch existed throughout.

**Cause.** Each squash cost two of the pull's three restarts, and the last error was passed on as it was, though it was about the dropped commit.

**Fix.** Dropped commits are counted by themselves, and each new commit has all its restarts. After the fourth, the pull exits 8 and names the commit.

**Cost.** None.

**Test.** `TestABranchIsNotDeniedHoweverOftenItIsSquashed`.
