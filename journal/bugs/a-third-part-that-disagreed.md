# A third part that disagreed waited until its timeout

Found by: an independent test of publishing.

2027-01-09

**How it showed.** Three parts had different contents at one path. Two exited 2, and the third waited for them.

**The cause.** A failure ended only the parts that had been let into the meeting, and the one that showed it. The third was let in once those had gone.

**The fix.** A meeting remembers its failure for 10 s, and gives it to any part that was waiting by then.

**What is left.** A part that arrives only afterwards waits, and names the parts that it lacks. It may be the first of a new run.

**The cost.** None.

**The test.** `TestEveryPartThatHasDisagreedIsRefused`.
