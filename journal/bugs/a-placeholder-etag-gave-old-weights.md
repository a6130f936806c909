# A placeholder ETag gave old weights

Found by: an independent test of the origins.

**How it showed.** A store gave every object the ETag of 32 zeros and `-1`. After a checkpoint was saved again at the same size, every machine got the old one, even with `--force-download`.

**Cause.** The key was made of the URL, the ETag and the size, and none had changed.

**Fix.** For such an ETag the date joins the key, as the place of a redirect does. It is taken only once its second is over. Every range is held to it, and the store is asked again after each, since it
reads files that may be written in place. With no date, a URL is downloaded whole each time, and an S3 object is refused as one with no ETag is.

The old key of such an object is still what version 1 says, but is no longer used: it names several contents, so no cure could keep it. A new kind of key would be refused by older nodes.
Adding the date to every ETag would change sound keys, and mirrors disagree about dates.

**Other places checked.** Plain and presigned URLs, the comparison of two lists of a prefix, and a prefix's version for orders.

**Cost.** Such objects are fetched once more. Nodes of 0.2.0 still look them up in the old way.

**Tests.** `TestAPlaceholderETagNamesAVersionOnlyWithItsDate`, `TestAPlaceholderETagWithoutADateNamesNoVersion`.
