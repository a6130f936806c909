# An offline job read an older `main`, and an online one moved `main` back

Found by: an independent test of the clients.

2027-01-10

**How it showed.** `HF_HUB_OFFLINE=1 kettle run org/m` printed the new commit, and code that passed `cache_dir` or `local_dir` loaded the old weights from there.
A job also moved a cache's `main` back, if it named one repository twice or if the machine's clock was behind the hub's.

**The cause.** The hook left `main` to the hub's client whenever the cache's ref was older than the job's answer, so that the client would move it forward. An offline client only reads the ref.
The time of that answer was the hub's `Date`, or that of a later lookup by commit, and was compared with a local file's time.

**The fix.** The hook always gives the client the commit, and moves the ref itself after a download. That also covers a client that falls back to its cache because the endpoint is away.
An offline client returns whatever `local_dir` has, so the hook compares those files with the held ones, and raises if they differ. The answer counts as no later than the command's start, on this machine's clock.

**What it costs.** An offline job whose cache lacks the held commit now fails. The comparison reads both copies once.

**The tests.** `TestAnOfflineJobGetsNoOlderCommitFromAFolderThatItsCodeNames` and `TestANameCountsAsAnsweredNoLaterThanItsFirstLookup`.

**A gap in the fix.** An independent test of it found that the comparison passed if the code spelt the name in another case, or if the job held no weights, as under `--stream`. The hook now finds the held folder in any case. A first attempt guessed from the held files' names whether the job streams. A second test showed that guess wrong both ways, so the hook now goes by `KETTLE_STREAM`. In such a job each safetensors file that is not held must have the client's own note of the held commit. That [refused a right folder](an-offline-job-was-refused-a-right-folder.md).
