# An addition over the quota

Found by: the recorded check of the promises

**How it showed.** An ordinary user added 35 MiB to a store with a quota of 40, and 10 pinned. `add` exited 0. The next sweep evicted everything else, including
the fleet's only copy of an earlier addition, and then the new one too. `publish` left the store over its quota for good.

**Cause.** Imports were not held to the quota, since their keys are unknown until they are read. `publish` counted only published files.

**Fix.** Before they store anything, both ask whether eviction could make room for files of those sizes, as a pull does. If not, they hash the files, since any
that are stored already need none, and otherwise exit 6 with nothing evicted. Once the files are stored, the room is made while they are still reserved.

At first the answer set nothing aside, so two additions at once both passed, and the one that was then refused had pushed others out. Now it does.
Since the two may be of the same files, one that lacks room waits for the other to be stored, for up to ten minutes.

**Cost.** One more read of the files, only where they do not fit as new ones.

**Tests.** `TestTwoAdditionsOfOneFileAtOnceNeedItsQuotaOnce`, `TestTwoAdditionsAreNotPromisedTheSameRoom` and `TestAnAdditionIsHeldToTheQuota`.
