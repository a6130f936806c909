# A pattern of names skipped a silent machine

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** One of five machines was paused, and the rest restarted, so that nobody knew its name. `rm --host 'gpu-*'` exited 0 for "4 of 4".

**The cause.** Such a machine had the benefit of the doubt for labels, and not for names.

**The fix.** It has it for a pattern of names too, so the command names it and exits 5. A whole name that no machine has was an error already.

**The test.** `TestAPatternOfNamesCannotRuleOutAMachineOfUnknownName`.
