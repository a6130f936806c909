# A made-up ETag of one part

Found by: an independent test of the fix.

**How it showed.** A sound upload in one part to MinIO with `--no-compat` exited 8, by `s3://` and by its URL. The message advised `KETTLE_S3_ETAGS=opaque`, which does nothing for a URL.

**Cause.** [Such an upload is held to its ETag](an-upload-in-one-part.md), and that store makes it up.

**Not fixed.** MinIO gives 32 digits and `-1`, and a count of one part, with and without `--no-compat`. To distrust such ETags, even from MinIO alone, would deliver flipped bits from an ordinary MinIO again.
To accept two reads that agree would deliver [what a faulty proxy has cached](etags-that-are-no-md5.md). Both are worse than the refusal. A caller's setting for a URL would take the check from others too,
since a public listing is shared.

No read can tell. The made-up ETag is random, so it is as likely to be the true one of a file that differs in one bit, behind a proxy that always flips that bit. Every answer is the same in both cases,
and S3's API gives no ETag of a finished part. 0.2.0 pulled the first because it also delivered the second.

The message now says that the file may be sound, names that store, and says which way out suits which kind of address.

**Test.** `TestAMadeUpETagOfOnePartRefusesNoSoundFile` is an expected failure.
