# The endpoint listed a Xet hash as a git hash

Found by: an independent test of the clients.

2027-01-09

**How it showed.** With `HF_ENDPOINT` set to an endpoint, `kettle pull` of a repository in Xet's second format exited 8 for a sound file.

**The cause.** The endpoint hides `xetHash`, and gave that hash as `oid`, where it reads as git's.

**The fix.** `oid` is the hub's own. A client that calls itself `kettle` also gets `xetHash`, so earlier releases work too.

**Other places checked.** Relayed trees and the resolver's headers hid the hash as well, and are fixed.

**The test.** `TestKettleKnowsAXetFileByTheSameKeyThroughTheEndpoint`.
