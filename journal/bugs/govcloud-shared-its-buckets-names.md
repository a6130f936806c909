# GovCloud shared its buckets' names

Found by: an independent reading of the clients' code.

**How it showed.** By reading: a bucket in GovCloud and a commercial one of the same name had one address. That address decides what is remembered, whose files they are, and what `--prune` takes for a revision.

**Cause.** The address leaves out the region, and the two partitions share a domain.

**Fix.** GovCloud has an address of its own. Source keys are still made from the old one, as they must be. Nothing was run against Amazon.

**Other places checked.** China has another domain.

**Cost.** `--allow-origin` must name the new address, and stored files of such buckets may be fetched once more.

**Test.** `TestGovCloudHasBucketsOfItsOwn`.
