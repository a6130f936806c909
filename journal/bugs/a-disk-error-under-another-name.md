# A disk error under another name

Found by: a developer who attacked another's fix on real daemons.

**How it showed.** A developer injected EIO into a daemon's system calls. `publish` exited 2, saying that a file was not a regular one, or 8,
saying that it had changed. Nothing was published, but neither was true.

**Cause.** Two checks of the caller's files counted a failed look as a no.

**Fix.** They return the disk's error.

**Tests.** `TestAFailedLookIsNoVerdictOnAFile`, and the end of `TestAWriteToAStoredOriginalIsNoticedAndANewLinkIsNot`.
