# A former name

Found by: a tester of the clients, on real daemons.

**How it showed.** A private repository was renamed, and a token was later refused under the new name. In an outage it got the weights by the old one.

**The cause.** Verdicts were kept by name alone.

**The fix.** A machine that has listings of several names with one `_id` records a refusal under them all, and any one such machine's word counts in a search.

At first the refusal of a former name also closed the present, public one, as a tester found. It now closes only private names, and those that were listed earlier
(`TestAFormerNameThatIsGivenUpClosesNoPublicOne`).

**The cost.** In an outage, a name stays closed to that token until the hub has let it in by that name again.

**Still open,** as a tester found. If no one machine has listed both names, nothing links them. The report of a refusal would have to carry the `_id`, and verdicts be kept by that, and by
a normal form of an S3 prefix. That changes the protocol, and has not been tried. `TestARefusalCountsUnderAFormerNameThatAnotherMachineHas` shows it.

**The test.** `TestARefusalCountsUnderARepositorysFormerName`.
