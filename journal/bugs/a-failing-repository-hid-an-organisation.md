# One failing repository hid the rest of an organisation

Found by: an independent test of watchers and orders

**How it showed.** While the hub gave 500 for one repository, none after it in the hub's list was looked up.

**Cause.** They were looked up in turn, under one limit of two minutes.

**Fix.** Eight are looked up at once, each under its own limit, and what is seen is recorded while the look goes on. One that is in trouble after an interval, or 10 s if that is longer, is left for the next look.

**Elsewhere.** `prefetch --follow` has a limit for each repository, so a failing one delays the others but hides none.

**Test.** `TestFailingRepositoriesHideNoOthers`.
