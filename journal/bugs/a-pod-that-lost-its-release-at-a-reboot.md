# After a reboot, a pod lost its release or got another

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A volume named the identifier of a tag that `--keep` then retired. After a reboot it got "not found" for good, beside its intact hold. A volume with no tag came back with a later one.

**Cause.** The driver fell back on its record only for a name, and only after a lookup had failed.

**Fix.** If the volume last had something that was published or added in public, and that folder is still held and hashes right, it is mounted with no lookup.

**Other places checked.** Releases of an origin, and private additions, are still looked up, since access may have ended.

**Cost.** None: the folder is hashed in place of the store's copy.

**Test.** `TestAPodKeepsItsReleaseAcrossARebootByAnyName`.
