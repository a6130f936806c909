# An unmount that hung

Found by: the independent review of 068da50.

**How it showed.** The test of a file server without locks hung while unmounting, in one run of six.

**Cause.** A new mount namespace gets a copy of every mount, and other tests make such namespaces. Unmounting then succeeded, but the
library waited for the kernel to close the connection, which it does only when the last copy has gone.

**Fix.** The tests unmount by force, which cuts the connection. Kettle itself was not at fault.

**Test.** `TestAFUSEMountEndsThoughAnotherNamespaceHasACopy` hangs every time with an ordinary unmount.
