# A volume that was ready long ago

Found by: a tester of the clients, on real daemons

**How it showed.** A volume's download ended between two calls of the kubelet. The hub revoked the token, and the next call, 90 s later, mounted the private weights.

**Cause.** The driver kept the download's result for ten minutes, and mounted it however old it was.

**Fix.** Before it mounts a download that an earlier call began, the driver looks the same commit up again with the pod's token. It does not run the whole pull again. For a
large release that could outlast each call, and end in the pause before the next, for ever. So the volume has the commit that its branch meant at the first call.

**Cost.** One more lookup, for which the daemon must answer.

**Test.** `TestAccessThatEndsBetweenTwoCallsMountsNothing`.
