# Three failures of a full run

Found by: the first full CI run with the fixes that followed 0.2.0, on a busy machine.

**A trial counted 46 goroutines, where 45 are allowed.** The fixes had added three that last as long as the daemon. The limit stays. Three others only waited for a context or for their children, and are gone.

**`TestAThirdOfASiteGoesOnByItselfAfterItsWait` waited for ever.** By its log, the survivor had joined 0.35 s before the others were killed. The set-up waited until each saved roster listed all three, but not until it had them confirmed.
A machine that was never in the agreed site rightly does not go on. The set-up now waits for that too, as its comment always said. This cause is from reading; the failure was not made to repeat.

**`TestATableAndAListThatTakeLongerThanACallStillReachAnotherSite` failed in 9 of 400 runs.** The first guess was a slow convergence, but a table came either in 35 s or never.
The test's link did not report what its peer had received, as a real one does, so a long request was always taken for a dead one, and only long replies got through. With that mended, 400 of 400 arrived within 35 s.
