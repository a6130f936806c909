# A site that had shrunk, after the upgrade

Found by: testers of names and of operations, on real daemons.

**How it showed.** A site had shrunk from five machines to two, with `--bootstrap-expect 3`. After the upgrade, every pull from the hub
waited for a third.

**Cause.** A roster of the first version does not say how large the site has been, so this looked like a first start.

**Fix.** Its members and its dead members together are taken as that size. It lists only the last 16 that died, so a site that is more than
16 short of the setting still waits, and says to lower it.

**Cost.** None.

**Tests.** `TestASiteThatShrankUnderTheFirstVersionHasBeenLarger`.
