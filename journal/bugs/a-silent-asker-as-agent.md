# A silent asker as agent

Found by: a developer who attacked another's fix on real daemons.

**How it showed.** A tester saw it while tracing another bug. A machine asked for a URL and was paused before it had begun. Every other
machine's pull of that URL then waited for `--dead-after`.

**Cause.** The coordinator dismissed the silent agent, and could pick the same machine again. A URL has
[only one agent](a-download-through-a-takeover.md), so nobody else was sent.

**Fix.** An asker that has fallen silent is not picked until it is heard from again.

**Test.** `TestASilentAskerIsNotSentToDownload`.
