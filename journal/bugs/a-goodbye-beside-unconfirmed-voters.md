# A goodbye beside unconfirmed voters

Found by: a tester of the fix for unconfirmed voters, on real daemons

**How it showed.** One machine of five was off, and the rest were restarted cleanly in pairs, 0.4 s apart. The site then stayed off the origin for good.

**Cause.** [Unconfirmed voters](voters-that-one-side-knew.md) now stay so for a successor, which needs a quorum of the roster without them. A goodbye counted them as ordinary votes, and so left the absent machine as
the only confirmed voter.

**Fix.** A goodbye takes absent members' votes until the survivors are a strict majority without the unconfirmed ones too.

**Cost.** None.

**Test.** `TestARestartInPairsBesideAMachineThatIsOffGoesOn`.
