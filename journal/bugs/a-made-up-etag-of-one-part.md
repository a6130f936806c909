# A made-up ETag of one part

Found by: an independent test of the fix.

**How it showed.** A sound upload in one part to MinIO with `--no-compat` exited 8, by `s3://` and by its URL. The message advised `KETTLE_S3_ETAGS=opaque`, which does nothing for a URL.

**Cause.** [Such an upload is held to its ETag](an-upload-in-one-part.md), and that store makes it up.

**Not fixed.** MinIO gives 32 digits and `-1`, and a count of one part, with and without `--no-compat`. To distrust such ETags, even from MinIO alone, would deliver flipped bits from an ordinary MinIO again.
To accept two reads that agree would deliver [what a faulty proxy has cached](etags-that-are-no-md5.md). Both are worse than the refusal. A caller's setting for a URL would take the check from others too,
since a public listing is shared.

The message now says that the file may be sound, names that store, and says which way out suits which kind of address.

**Test.** `TestAMadeUpETagOfOnePartRefusesNoSoundFile` is an expected failure.
