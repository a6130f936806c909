# A former name

Found by: a tester of the clients, on real daemons.

**How it showed.** A private repository was renamed, and a token was later refused under the new name. In an outage it got the weights by the old one.

**The cause.** Verdicts were kept by name alone.

**The fix.** A machine that has listings of several names with one `_id` records a refusal under them all, and any one such machine's word counts in a search.

At first the refusal of a former name also closed the present, public one, as a tester found. It now closes only private names, and those that were listed earlier
(`TestAFormerNameThatIsGivenUpClosesNoPublicOne`), or that the hub described by the refused name (`TestARefusalClosesAFormerNameThatWasPulledLast`).

**The cost.** In an outage, a name stays closed to that token until the hub has let it in by that name again.

A tester then found that nothing linked the names if no one machine had listed both. So a token's refusal is followed by a search for the refused name's `_id`, and by a second report
with that (`TestARefusalCountsUnderAFormerNameThatAnotherMachineHas`). That costs up to two more searches for each refusal, in the background.

That left [a machine that was off](a-former-name-on-a-machine-that-was-off.md), and closed too much for [a name that was given up](a-name-that-was-given-up.md).

**The test.** `TestARefusalCountsUnderARepositorysFormerName`.
