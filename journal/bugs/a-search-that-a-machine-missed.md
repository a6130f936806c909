# A search that a machine missed

Found by: the recorded check of the promises.

**How it showed.** The machine that had sent a download's first part was cut off while somebody else resumed that file. Fifteen seconds after it was back, `wget -c` joined two versions.

**The cause.** A search that found no earlier version was remembered for 45 s, even if some machine had not answered, and whatever span of time it had asked about.

**The fix.** It is remembered only if everybody answered, and only for searches about the same lookup of the branch. A tester found that the same minute was too wide, if a push was reverted in it.

**The cost.** While a machine or a site does not answer, every resume by a branch's name makes its own search, of up to 2.5 s. A player that seeks by open ranges pays that each time.

**The tests.** `TestASearchThatAMachineMissedIsNotRemembered` and `TestASearchIsNotRememberedForALaterLookup`.

**What is left.** The search itself still lets a resume through if the one machine with a record misses it, as the check saw while that machine's site was electing a coordinator. A 503 after every incomplete
search would close that, and has not been built: one machine that is off, or one site out of reach, would then stop all resumes by a branch. `TestNoResumePassesWhileTheMachineWithItsRecordIsSlow` shows it.
