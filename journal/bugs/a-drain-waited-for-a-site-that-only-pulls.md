# A drain waited for a site that only pulls

Found by: an independent test of [the fix for a site's last machine](a-sites-last-machine-took-its-changes-along.md), which caused it.

2027-01-09

**How it showed.** The other site was whole and linked, but nobody had run `kettle init` there. The last machine's drain never ended, and said to start a machine or mend the link.

**The cause.** It asked only sites whose voters answered for names, which those of an unfounded site never do. But such a site saves the table and passes it on.

**The fix.** It asks every site that it reaches, and needs the voters' word only in a founded one. The message also points to `kettle status` in that site, which says what its voters wait for.

**The cost.** None.

**The test.** `TestASitesLastMachineMayLeaveItsTableToASiteThatIsNotFounded`.

**A regression.** The next tester found that a spot machine of such a site then counted, while its only lasting one was off. The order went with the spot machines. The first repair let a spot machine count if its voters agreed,
but another tester drained that site's lasting machine, so that the spot one was the only voter. Now none counts, and a site of only spot machines takes no table.
`TestASitesLastMachineLeavesItsTableToNoSpotMachineAlone` and `TestASitesLastMachineLeavesItsTableToNoSpotMachineThatVotes` failed before.
