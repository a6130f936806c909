# A lease for what had come

Found by: the recorded check of the promises.

**How it showed.** On starved machines, a node asked the origin for a piece of a file that it had already sealed. That stayed within the slack.

**Cause.** The coordinator leases a piece again when it does not seem to spread. If it spread after all while the lease was on its way, the fetcher
worked on the lease regardless.

**Fix.** A node returns a lease whose pieces it holds, and breaks off its leases once peers have made the file whole.

**Test.** `TestTheOriginIsNotAskedForWhatPeersHaveSuppliedMeanwhile`.
