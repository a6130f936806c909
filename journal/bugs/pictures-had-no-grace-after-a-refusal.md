# Pictures had no grace after a refusal

Found by: an independent test of an earlier fix.

2027-01-09

**How it showed.** On a mirror without `auth-check`, a token was refused a gated set of pictures, was let in, and pulled it. In the next outage its pull exited 5.

**Cause.** [Such a yes takes back no refusal](pictures-that-need-only-a-login.md), since any login may get pictures. So the node saved no grant, and the coordinator would have ignored one.

**Fix.** The grant is saved, and is reported with the optional mark `apart`. The coordinator holds its own date against the latest refusal. It covers that one commit, and the refusal stands for the rest.

**Rejected.** To count every grant that is later than a refusal would trust a date from before a clock was set.

**Cost.** None. A machine that has been restarted does not set the mark, and a coordinator of 0.2.0 ignores it. The pull then waits for the hub.

**Tests.** `TestPicturesLastThroughAnOutageThoughTheirReaderWasOnceRefused`, `TestWhichRefusalsOverruleMemory`.
