# The coordinator's clock was held against the hub's

Found by: an independent test of the core.

**How it showed.** In an outage, a coordinator that was two minutes slow gave out a repository that had turned private. One that was two minutes fast withheld a commit that had been asked for just before it existed.

**The cause.** A refusal was dated by the coordinator, and compared with a listing's date from the hub. Nothing else took back the refusal of a revision.

**The fix.** A node records each yes for a public name and for a revision, so ages are compared with ages. If the last word is a refusal, only a listing that is dated over half an hour later overrules it.

**Other places checked.** URLs and prefixes that were missing and have come.

**The cost.** Up to two small syncs for a lookup, once a minute for each name.

**The tests.** `TestARefusalOverrulesAListingThatAFasterClockHasDated` and `TestAListingTakesBackTheRefusalOfItsRevision`.
