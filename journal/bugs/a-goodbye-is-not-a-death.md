# A goodbye is not a death

Found by: the independent review of 068da50.

**How it showed.** A holder that was stopped with SIGTERM and back in two seconds cost the site a whole copy. One that was killed did
not. So did a restart of a whole site whose holders came back a little after the rest.

**The cause.** A goodbye declared the member dead at once, and took it off every saved roster.

**The fix.** A goodbye takes only the vote. The member stays in the roster for `--restart-grace`, with its pieces paid. It reports once
more before it goes, and its leases and its cache end at once, so nobody waits for a file that it does not have.

**The cost.** What only a leaver holds is awaited for `--restart-grace`, beyond the slack. If the coordinator changes in that time and the
leaver's machine is switched off, the wait is `--dead-after`.

**Test.** `TestAHolderThatRestartsGracefullyCostsNoCopy`. The simulation's checker no longer excuses a copy after a goodbye.
