# Each late survivor began its group's wait again

Found by: a run that lost most of 10,000 real daemons.

2027-01-09

**How it showed.** The origin [idled for 23 to 31 s](../losing-most-of-ten-thousand.md), although the group was large enough to go on after ten.

**The cause.** A group lets up to 10 s pass after a missing machine returns, or a firewall that is lifted machine by machine would make the first third secede. That applied to every return.

**The fix.** It applies only to a return that shortens the group's wait, or gives it one. Any other holds the group back for 2 s, and all of them together for no more.

**The cost.** A cut that heals slowly, just as a side's wait ends, can now see that side go on. The promise allows it a copy by then.

**The tests.** `TestASurvivorThatComesLateHoldsUpNoGroup`, beside `TestNoGroupGoesOnWhileAFirewallIsLiftedMachineByMachine`. It has not been run at 10,000.
