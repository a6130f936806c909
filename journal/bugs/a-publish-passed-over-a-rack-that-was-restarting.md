# A publish passed over a rack that was restarting

Found by: a comparison of the promises with the guide to publishing.

2027-01-09

**How it showed.** While the only machine of a second rack restarted, `publish` exited 0 with both copies in the first. The promise is two racks if there are two. A third copy followed only later.

**The cause.** Keepers were chosen among the members that were present.

**The fix.** A publish or a drain does not settle for one rack while a lasting machine of another is absent and not dead. It names that machine. The register now has each disk's rack, since a new coordinator
knows only those of the members that it has heard.

A tester then restarted that machine during its copy. The publisher turned to its own rack before the coordinator had missed anybody. It now waits 2 s, and asks that machine once more, after each of its restarts.

The first version also waited ten minutes after the loss of the larger rack, since the voters that were left had no majority to declare it dead. They now wait for `--dead-after`.
`TestVotersWithoutMostOfTheirSiteWaitForItsRackOnlyAsLongAsAMajorityWould` shows that.

A tester showed that this went too far. The wait ended for every rack at once, even one that had only just restarted, and also on a side with no voters, whose publish then ended in one rack after the cut had healed.
Each machine now has its own `--dead-after`, which ends only where the voters have a leader. A publish that has settled for one rack chooses again after any wait for the voters, and before it exits.
`TestAPublishThatHasWaitedForTheVotersUsesTheirRack` and `TestVotersWithoutMostOfTheirSiteStillWaitForARackThatRestarts` show those.

**Elsewhere.** A publish also [passed over a rack that was full](a-publish-passed-over-a-full-rack.md).

**The cost.** If a site's only other rack goes, publishing waits until that is dead: 10 s after a stop or a crash, a minute after a cut or if it was most of the site, and 10 minutes if all of it is paused.

**The test.** `TestAPublishWaitsForTheOnlyOtherRackUntilThatIsDead`, `TestAPublishWaitsForARackThatRestartsDuringItsCopy`.
