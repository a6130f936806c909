# A command that passed over a machine

Found by: a tester of operations, on real daemons.

2027-01-06

**How it showed.** One machine was 13 s into a reboot. `rm --all` and `pin --all` exited 0 and did not mention it. It came back with the wrong copy that was to be removed.

**The cause.** A machine that has been off for `--restart-grace` is no longer a member, and was left out without a word.

**The fix.** Each such machine that the selection matches is named, with the advice to run the command again, and is in the JSON as `gone`. The exit code still speaks of the members.
To fail for it would make every such command fail after a scale-down.

**The cost.** A line for each of up to 20 machines that are [away](who-is-away.md), or have left in the last day. `kettle nodes` lists those too.

**Test.** `TestACommandForAllMachinesNamesOneThatHasLeft`.
