# The second name of a commit

Found by: a tester, on real daemons.

**How it showed.** Two clients loaded one commit through one endpoint within a minute, by a tag and by `main`. In the next outage the second name failed, and `pin` did not know it.

**The cause.** Clients ask for files by the commit. Those requests share one answer, which kept only the first name that had led to it.

**The fix.** The endpoint keeps all such names for as long as that answer, and saves them once a file of the commit is ready to be sent.

**The cost.** One more save of the listing for each lookup of a name that a file follows. It is written only if it says something new.

**The test.** `TestEveryNameThatLedToAFileOutlastsAnOutage`.
