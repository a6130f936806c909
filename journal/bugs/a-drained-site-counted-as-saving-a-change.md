# A drained site counted as having saved a change

Found by: an independent test of [the fix for a site's last machine](a-sites-last-machine-took-its-changes-along.md).

2027-01-09

**How it showed.** Two sites of one machine each were retired while a third was cut off. An `unpublish` and both drains exited 0, and after the wipes the tag was back. There were two ways.

**The causes.** `unpublish` on a drained machine looked for a lasting copy only if no other site had answered, and the drained one had. And a drained machine of 0.2.0 said that it had saved the table, since it does not know to refuse.

**The fix.** A drained machine always looks, as `keep` and `unkeep` did. And the absence of a refusal no longer counts: the other machine must say that it has saved the table and is not drained.

**The cost.** The reply to a sync has one more field, which 0.2.0 never sets and is never sent. So a site's last machine waits until another site has been upgraded, and says so.

**The tests.** `TestADrainedLastMachineConfirmsNoUnpublishThatOnlyDrainedSitesHave` and `TestASitesLastMachineLeavesItsTableToNoDrainedMachineOfAnEarlierRelease`.
