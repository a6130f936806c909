# Evicting in vain

Found by: the independent review of 068da50.

**How it showed.** `kettle path` of 1,000 files that exceeded the quota evicted every other release, and then exited 6.

**Cause.** A pull works on 384 files at a time, and room was judged for those alone.

**Fix.** Before it evicts, the node works out the moment at which the pull will need most, for the quota and for the disk
(`gc/room.go`), and refuses unless there could be room for that. To demand room for the whole release would have been simpler. But a large
dataset can pass through a small store on its way to another disk, and that still works.

Small files and text are copied, so on the store's own disk they need their room twice, and a copy takes no notice of what was set
aside for a window. Such a pull or hold now gets all its room before it starts. If there is not that much, a pull may still let
its files pass through the store, which then leaves a window's worth free for the copies. Otherwise it is refused. Ledgers are counted too, also without
`keep-free`, and the window is the pull's present one, so that files which are done do not stand in the way.

**Cost.** Each eviction looks at the pull's remaining files.

**Tests.** `TestSmallFilesThatFitOnlyOnceOnTheStoresDiskEvictNothing`, `TestNothingIsEvictedForAPullWhoseLaterFilesCannotFit`.
