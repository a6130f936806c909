# One 429 closed a public artifact

Found by: an independent test of origins.

**How it showed.** A user with a login pulled a public artifact while the registry limited anonymous callers. In the next outage nobody without a login could pull it.

**The cause.** A 429 to the anonymous probe meant "private", and that was saved and told to the site.

**The fix.** [The probe can say "unknown"](../yes-no-or-unknown.md). The listing is then private for that pull, but closes nothing and replaces no public listing.

**Other places checked.** A mirror's probe, the coordinator's history, and a refusal in the middle of such a pull.

**The tests.** `TestOneLoginsTroubleClosesNoPublicArtifact` and `TestALimitOnAnonymousCallersCostsAnArtifactNoSecondCopy`.
