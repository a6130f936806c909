# Two comparisons stopped all other downloads

Found by: an independent attempt to break the fixes for waits.

**How it showed.** Under `--origin-rate`, a small pull got no byte while two machines compared private files with the origin. No release had this.

**The cause.** [The fix for the rates](side-reads-ignored-the-rates.md) held each reader to nine tenths of the rate. Two together kept the site's bucket in debt, and no lease is granted then.

**The fix.** The bucket keeps their debt apart, and repays it with at most half of the rate while leases are waiting. The limit for each reader is gone.

**Other places checked.** Audits and `add --url` draw in the same way. Ranges from other sites go ahead of imports on purpose.

**The tests.** `TestReadsOutsideLeasesShareTheOriginRateWithThem`.

**A first attempt** told readers to wait as if they had the whole rate, so eight of them ran four seconds ahead of it.
