# Two contents had one version

Found by: an independent test of the fix.

**How it showed.** Objects of one size, with placeholder ETags and different checksums, gave a prefix one version, by which `watch` and orders tell whether it has changed.

**Cause.** The version was made of each ETag and its date, and an object with a checksum is listed without the date.

**Fix.** For a placeholder, the checksum or SHA-256 joins the version. It still does not depend on the store's address.

**Other places checked.** The files' keys have the checksum already, and two lists of a prefix are compared by their dates.

**Cost.** Such a prefix gets a new version once. Nodes of 0.2.0 compute the old one, and refuse a job for it until they are upgraded.

**Test.** `TestAChecksumTellsVersionsOfAPlaceholderApart`.
