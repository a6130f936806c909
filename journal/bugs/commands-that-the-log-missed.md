# The log missed commands from other machines that failed

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A refused `rm --host` left no line there, and its issuer logged it as carried out. `drain --undo` was logged as a drain.

**The cause.** The responder logged only successes.

**The fix.** It logs refusals too, the issuer counts the machines that failed, and an undo has its own name.

**Elsewhere.** Commands on the machine itself were logged already.

**The test.** `TestTheLogHasCommandsFromOtherMachinesThatFail`.
