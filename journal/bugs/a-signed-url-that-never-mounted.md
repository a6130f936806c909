# A volume of a signed URL without an ETag never mounted

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A download that outlasted one call of the kubelet was begun again by every later call.

**Cause.** Before it mounts what an earlier call downloaded, the driver looks it up again. For such a URL a lookup is a whole download, and the node reuses no private one.

**Fix.** That lookup is left out. The server has sent the whole file for the very signature in the pod's volume.

**Other places checked.** Unsigned URLs reuse their listing, and every other lookup is short.

**Cost.** A signature that expires between two calls still gets its mount.

**Test.** `TestAVolumeOfASignedURLWithoutAnETagIsNotDownloadedAgainToBeMounted`.
