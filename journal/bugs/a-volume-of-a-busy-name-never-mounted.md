# A volume of a busy name never mounted

Found by: an independent test of watchers and orders

**How it showed.** Each download ended, but its tag was retired before the kubelet's next call, and the driver started over.

**Cause.** The check of the token resolved the commit again, and took its retirement for a failure.

**Fix.** The download is mounted if the name has moved on to a later tag. It starts over only if the name has been rolled back.

**Elsewhere.** After a reboot, a pod that named a retired tag could not start, although its files were held. The driver now hashes that folder and mounts it again. It does so only for published names, which anybody may read.

**Test.** `TestAVolumeMountsThoughItsTagIsRetiredBetweenTwoCalls`, `TestAPodKeepsARetiredTagAcrossAReboot`.
