# A restarted driver accepted another model at a mounted path

Found by: an independent test of watchers and orders

**How it showed.** It answered OK, and the path still showed the first model.

**Cause.** Only the process that had mounted a path knew what had been asked for.

**Fix.** A record beside the driver's socket is written before each mount. One in the daemon would be out of reach while that is down, and a file beside the mount point could keep the kubelet from removing the pod. A volume that 0.2.0 mounted has no record, and is not checked.

**Test.** `TestAMountedPathTakesNoOtherVolume`.
