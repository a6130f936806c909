# A deciding vote for a machine that had just been lost

Found by: a tester of the core, on real daemons.

**How it showed.** One machine of five lost power, and the rest were stopped within a second. They started again, and waited for it until
`give-up`.

**Cause.** It still counted as present, so the goodbyes left it as one of two voters, or as the only one.

**Fix.** A goodbye is answered only once a majority of the remaining voters have been heard since, or all have been heard or missed. The
coordinator's own waits likewise. A coordinator that leaves with nobody to hear it takes the votes of the absent, if it has a majority.

**Cost.** Stopping a daemon takes about a quarter of a second longer, and up to 1.5 s beside a machine that has just failed or in a very
large site.

**Tests.** `TestASiteThatIsStoppedJustAfterALossStartsAgain`.
