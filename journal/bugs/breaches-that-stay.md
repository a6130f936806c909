# Breaches of the origin bound that stay

Found by: reviews of the bound, and the recorded check.

2027-01-09

**Stores smaller than a release.** In `TestSmallStoresKeepTheOriginBoundThoughOneFallsBehind`, one machine takes 80 MiB while the other's command is suspended. The two stores hold 48 MiB, so at least 32 must come again, which is 1.4 copies,
whatever is evicted. The only cure is to hold the quick machine back. Then one slow or suspended puller sets the pace of all, which was [itself a bug](a-paused-puller-kept-others-from-evicting.md).
The delivered files are their user's, and the daemon may not be able to read them.

**A holder that is paused as the coordinator and its replicas restart.** Nobody then knows what it holds. I tried leaving the budget unknown for as long as such a member is paused. That cures
`TestAHolderThatIsPausedAsItsSiteRestartsIsRemembered`, but one paused machine with an empty store then stops every download: the pull of `TestAnOldRecordOfAPausedHolderHoldsNobodyUp` took 146 s.
The replicas could save a holder of every file all the time. That is a write of up to 12 MB on four machines after each change, and between two writes they would make pulls wait for files that have been evicted. It was not built.

**A paused holder, when all stewards are wiped.** I tried sending the record of paused members to every member. `TestAPausedHolderIsRememberedThoughAllStewardsAreWiped` still took 2.00 copies,
since an abridged roster does not name the holder, and so nobody waits for it. A cure needs its address too, and a write on each of 10,000 machines for every pause.

**A rolling restart** was once seen to cost 1.45 copies of files of 8 MiB on a slow origin. It did not repeat. Six runs of 3 to 12 real daemons at 128 to 512 KiB/s took 1.07 to 1.12 copies.
96 simulated ones, of up to 30 machines that each stayed down for up to 8 s, took 1.26 at most. Each fetcher that stops loses the pieces that it had begun, so enough stops within one small file would still pass 1.3.
