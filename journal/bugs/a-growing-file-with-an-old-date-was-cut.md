# A growing file with an old date was delivered cut

Found by: an independent test.

2027-01-10

**How it showed.** A file server's clock was over five minutes behind its gateway's. A file that was still being written, and was fetched between two writes, was delivered cut with exit 0.

**Cause.** An old date alone settled a file, which spared most lookups a second look.

**Fix.** No date settles a file. One with an old date must stand still for a second like any other, but its date may go back, and its ETag may differ under a date that lasts two seconds, since mirrors of a finished file answer in turn. A whole download also asks again at its end, whatever its date or checksum.
An earlier listing, or a store's list that is a second old, counts as the first look. So a repeated pull waits for nothing, and only the first second's worth of a prefix's objects is asked about twice.

| Option | Why not |
|---|---|
| A limit of a day in place of five minutes | It covers a wrong time zone, and not a clock that has started in 1970. |
| Spend the second during the download, in the check after the last range | It is free for large files, but a lease that stands still for a second looks stalled, and a small file has no slack. |

**A gap in the first fix**, which an independent test found: it compared only sizes, so a file that is given its size first and filled afterwards came with zeros (`TestAFileThatIsFilledAtItsFullSizeUnderAnOldDateIsNeverDelivered`).
Comparing the date too still failed that test in 2 of 20 runs, since the last writes before two looks can fall in one second.

**Cost.** A second for the first pull of each URL with no digest, and of each object or prefix in a store other than Amazon's. A URL with no ETag takes at least a second at every pull. Hubs, registries, `s3://` at Amazon and `#sha256=` are as before.

**Tests.** The clocks "far behind" and "a fixed old date" in `TestAFileThatGrowsIsNeverDelivered`, for every kind of ETag and address.
The stand-in stores of `internal/origin/s3` change with their requests, so their client does not pause. `TestServersWithAnETagEachGiveTheirFileWhole` counted on a lookup of three requests, and now keeps its servers' turns for a lookup of any length.
