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

**Not done.** A rack still does not count if each of its machines answers the coordinator and cannot take the copy: it is full, drained, stalled, or out of the publisher's reach. That can last for ever,
and a publish is promised to fail for lack of room only if no two machines have any.

**The cost.** If a site's only other rack goes, publishing waits until that is dead: 10 s after a stop or a crash, a minute after a cut or if it was most of the site, and 10 minutes if all of it is paused.

**The test.** `TestAPublishWaitsForTheOnlyOtherRackUntilThatIsDead`, `TestAPublishWaitsForARackThatRestartsDuringItsCopy`.
`TestAPublishDoesNotSettleForOneRackBecauseTheOtherIsFull` is expected to fail.
