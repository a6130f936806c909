# A HEAD counted as the right to read

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A store and a registry answered a caller's `HEAD`, and refused its every `GET`. Its pull exited 4 until a colleague had pulled the file, and then exited 0 with the weights.
Amazon is described as acting so for an object under KMS with no stored checksum, if the caller may not decrypt, and for a registry's role that may only push. The test used stand-ins.

**Cause.** Both lookups took a `HEAD` for proof of access.

**Fix.** For a caller with a login, a registry is asked for the first byte of the largest layer, and a store for that of each object under KMS. One object for each key would not do, since a key's policy can name objects.
An archived object under KMS gives no byte, so it fails the pulls of its prefix that choose it, with exit 2, and no others.

**Wrong guess.** Asking for a byte for callers with no login too made a late machine cost origin bytes. Their listings are public, and so open no private file.

**Other places checked.** For any other object, S3 has one right for both methods. A URL's lookup is a `GET`. The hub's `HEAD` is how its own clients ask for access.

**Cost.** A request and a byte for each object under KMS at each lookup, which a pull repeats every 30 s. A registry sends a caller with a login up to two bytes, or the start of the layer if it ignores `Range`. A stored copy of an archived object under KMS is no longer given out.

**Tests.** `TestAnObjectUnderKMSIsOnlyForThoseWhoMayDecryptIt`, `TestAHeadOfALayerProvesNoAccess`.
