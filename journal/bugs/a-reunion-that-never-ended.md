# A whole site still took itself for split

Found by: an independent test of the fixes for drains.

2027-01-09

**How it showed.** Seven machines were split four to three for longer than `--give-up-after`, and the four restarted as the cut healed. Unknown identifiers exited 5, and `drain --undo` waited, until `give-up`.

**The cause**, by reading. The count of awaited machines never reaches zero. `noteReunion` passes over one that was drained during the split, and over those that had joined before their coordinator took the other side's roster.

**The fix.** None has been tried yet.

**The test.** None yet. Real daemons showed it in four runs of four. The membership's simulated network did not, in 25 schedules, with and without a drain.
