# A pin that newcomers missed

Found by: a tester of the operator's tools, on real daemons.

**How it showed.** The hub had deleted a pinned release. While the pin's machine restarted, or its site was cut off, machines that had joined after the pin got a final refusal.

**The cause.** A pin was announced once, to whoever was up.

**The fix.** A machine announces its pins when it starts, and again every 30 to 60 s, or one to two seconds for each member if that is longer. It leaves out those that it
has heard in that time, so machines with the same pin take turns. A machine that is answered from a pin also notes it.

**The cost.** One search of the fleet for each pinned revision in that time. A newcomer that has not been there for so long may still not know.

**The test.** `TestAMachineThatJoinsAfterAPinHearsOfIt`.
