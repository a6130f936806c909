# A hung holder that was restarted

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** A file's only holder was paused for 75 s, then killed, and started a second later, as a watchdog would do. The site took two copies.

**The cause.** The first refused connection ended its standing as a paused member. It had then been silent for longer than `--dead-after`, and was dead at once.

**The fix.** For a member whose machine refuses connections, that silence counts from when the machine last held one open. So it has `--restart-grace`, like any other.

**The cost.** If it does not come back, pulls wait that much longer.

**Test.** `TestAHolderThatIsKilledInALongPauseMayRestart`.
