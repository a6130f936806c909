# A machine that was cut off stayed ready

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** Beside one machine that still ran 0.1.0, a machine that had lost the rest of its site answered 200 at `/readyz`.

**The cause.** Any machine with an older protocol excused a missing majority, so that a rollout could begin.

**The fix.** They excuse it only if their upgrade would make a majority, or the machine has yet to be in one under this protocol.

**Elsewhere.** `kettle_ready` is the same check.

**The test.** `TestOneMachineThatWasMissedInAnUpgradeMakesNoOtherReady`.
