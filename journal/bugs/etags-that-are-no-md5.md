# ETags that are no MD5

Found by: a developer who attacked another's fix on real daemons.

2027-01-06

**How it showed.** Since [a file is held to its server's checksum](checksums-of-the-origin.md), nothing could be pulled from an S3 store whose
ETags have 32 hex digits and are not MD5s. Each pull failed with a wrong digest, and there was no way round.

**The cause.** Nothing in such a store's answers tells it from one that damages every read in the same way.

**The fix.** Amazon's Express One Zone buckets say what they are, and their ETags are not used. For any other store the error names
`KETTLE_S3_ETAGS=opaque`. To drop the check when two reads agree would deliver what a faulty proxy has cached, with exit 0.

**The cost.** Such a store needs that setting, or a digest on its URLs.

**The test.** `TestAnETagThatIsNoMD5NeedNotMatch`.
