# Goodbyes that nobody had the time to hear

Found by: a tester of the core, on real daemons.

**How it showed.** 59 of 60 daemons on three busy cores were stopped at once, the coordinator among them. In one run of four, the survivor
was left with voters that had all exited, and waited for `give-up`.

**Cause.** Each leaver asks the line of succession for a node that stays, which takes a handshake with every other leaver. It exits after 4
s, or as soon as every node has been too slow to answer.

**Fix.** None yet. A wait of 12 s was tried, with 60 daemons on one core: two runs of three still stranded the survivor, as without it, and
stopping took up to 17 s. Waiting for every machine that accepts a connection would make each stop beside a paused daemon that slow. A
leaving coordinator that stayed to hear the others would have to know which of them is the last.

**Cost.** None.

**Tests.** `TestALargeSiteShrinksToAMachineThatIsSlow` is expected to fail.
