# Goodbyes that nobody had the time to hear

Found by: a tester of the core, on real daemons.

**How it showed.** 59 of 60 daemons on three busy cores were stopped at once, the coordinator among them. In one run of four, the survivor
was left with voters that had all exited, and waited for `give-up`.

**Cause.** Each leaver asks the line of succession for a node that stays, which takes a handshake with every other leaver. It exits after 4
s, or as soon as every node has been too slow to answer.

**Failed attempt.** A wait of 12 s, with 60 daemons on one core: two runs of three still stranded the survivor, as without it, and
stopping took up to 17 s.

**Fix, 2027-01-09.** A leaver that has found no coordinator no longer gives up on a machine that has accepted its connection, or on its last coordinator. It waits until 7 s after the signal,
and for 4 s at least. Seven of eight real daemons were stopped while the eighth was paused for 6 s. They used to exit after 2.4 s, and its next pull hung. They now take 6.3 s, and the pull ends after `--restart-grace`.
With 60 daemons on two cores, three runs of three passed, but so did two of two without the fix.

**What is left.** A pause of over 6 s, since a daemon must stop within ten. A leaving coordinator could put the votes in the survivor's socket, but it cannot tell that one from a machine
that is about to be killed, which would then have the only vote. That was not built.

**Cost.** A stop takes 7 s if the only daemons that stay are paused.

**Tests.** `TestALargeSiteShrinksToAMachineThatIsSlow`. `TestASiteShrinksToAMachineThatIsPausedWhileTheRestStop` is expected to fail.
