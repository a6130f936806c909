# Wiped seeds denied the additions of their site

Found by: the recorded check, after the founding had been built.

2027-01-09

**How it showed.** Two wiped seeds that were cut off no longer denied tags, but still denied an identifier that the rest had just added.

**The cause.** Identifiers are answered by the membership, to which they are a new site.

**The fix.** A site that has a namespace denies no identifier until it is founded.

**Elsewhere.** Short identifiers get the same. Without a namespace nobody runs `init`, so only `--bootstrap-expect` helps there. The same run saw the rest list their orders without one that the seeds had confirmed. A site that has lost a third now warns there, as it does for names.

**The test.** `TestWipedSeedsThatAreCutOffDenyNoIdentifier`.
