# A start that meant two private additions

Found by: the author of the fix for ambiguous starts, by reading; then shown on real daemons by the author of the tests for known issues.

**How it showed.** `rm START --all` removed one private addition on one machine, and another on the next.

**The cause.** The command completes a start from the versions that the machines report, and they report none of a private release.

**The fix.** A start that it cannot complete must have twelve digits, as `ls` shows them. Reporting private identifiers was the other way, and would have told them to every user.

**The test.** `TestAStartThatMeansAnotherPrivateAdditionOnEachMachineRemovesNeither`.
