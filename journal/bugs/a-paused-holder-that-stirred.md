# A paused holder that ran for a moment

Found by: a tester of the core, on real daemons.

**How it showed.** With `--dead-after 5s`, a paused holder that was let run for a few milliseconds was declared dead, and its file was
fetched again.

**Cause.** It answered the probe that had waited for it. A late answer holds the next probe back for up to 10 s, so nothing showed in time
that its machine still accepted connections.

**Fix.** The next probe is held back for a quarter of `--dead-after` at most.

**Cost.** None with the default setting.

**Tests.** `TestAPausedMemberThatStirsStaysAlive`.
