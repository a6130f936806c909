# Waits measure progress

**The problem.** Tests with real daemons showed that one sick machine could stop a file for ever, as long as it went on answering. Its disk had hung, or a firewall let it call out but nobody call in.
Each wait asked whether the machine was alive, and the one clock that led to giving up belonged to the file.

**The design.** A holder is out of reach in three ways: paused, suspected by an asker, or stalled by its own word. Each starts a *debt* (`availability/withheld.go`), which spans files and pulls, and which only progress ends.
One function turns debts into what may be fetched again, and `give-up` marks them.

**Who measures.** Whoever can see the progress. Only a node knows whether its disk is slow or hung, so it times its own reads (`node/diskwait.go`). Only an asker knows whether pieces arrive.

**Not chosen.**

- One clock for each suspect, shared by all askers. A machine with a broken firewall suspects everybody all the time, so another's passing suspicion would give a healthy holder up at once. Each asker has its own.
- Time limits in place of progress. A check of 2 TB on a slow disk takes longer than any limit that would help.

**What it leaves.** A new coordinator starts the debts afresh, and an asker forgets a suspicion after five minutes in which it waits for nothing. Both cost time, and no bytes.

**A surprise.** The report's new flag first failed two simulations that never set it, `TestFilesFinishInOrderWithoutIdlingALoneHolder` and `TestARackGoesOnWithoutAllItsGateways`. The simulation charges a message by its size
in memory, so each report grew by four bytes that no real one has. The flag now sits beside another, where it takes no room. Those two speed targets evidently hold for their schedules, and not for every one.
