# A hash that looked like a stall

Found by: a tester of the core, on real daemons.

**How it showed.** With disks that needed 40 s to read a release back, `publish` asked one machine after another, and never ended. Each of
them stored the release. A drain would have done the same.

**Cause.** Only new pieces counted as progress, so a keeper's last hash was a stall after 30 s. The publisher then stopped renewing that
copy, which was forgotten before its turn came again.

**Fix.** The store reports its own hashing and copying as progress. A sync still shows none, so the publisher also goes on renewing the
first two copies that have stalled, and takes one that becomes whole.

**Cost.** Up to two stalled machines keep room for the release while the command runs.

**Tests.** `TestCopiesThatAllSeemStalledForAWhileStillEndAPublishAndADrain`, `TestAWatchSeesAHashOfItsOwnFilesOnly`.
