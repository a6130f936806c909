# A pin that started first

Found by: a tester of the upgrade, on real daemons.

**How it showed.** A release had been pinned by its identifier under the last build. For up to a minute after the upgrade the pin did not answer for its branch, and a `gc` in that time lost the name.

**The cause.** A daemon asked for its pins' names as it started, when the machine that knew them might not have joined, and next after 30 to 60 seconds.

**The fix.** It asks again after 1, 3, 7 and 15 seconds, for the pins that have no name. A name that its only machine forgets before it has ever met the pin is still gone.

**The cost.** Four more searches at a start, for each pin that is known by its commit alone.

**The test.** `TestAPinLearnsItsBranchFromAMachineThatStartsJustAfterIt`.
