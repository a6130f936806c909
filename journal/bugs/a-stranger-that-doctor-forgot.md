# Doctor passed a machine that had missed a change of keys

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A minute after the last step, it said that all had the same key.

**The cause.** It probed only the members, and that machine counted as dead by then.

**The fix.** It probes the dead too, and reports those that answer with another key.

**Elsewhere.** A dead machine that does not answer is still no finding.

**The test.** `TestDoctorNamesAMachineThatHasMissedAChangeOfKeys`.
