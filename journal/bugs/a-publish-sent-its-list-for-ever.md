# A publish sent its list of files for ever

Found by: an independent test of slow links.

2027-01-09

**How it showed.** A release of 30,000 files was never published if its second keeper had a port of 2 Mbit/s, and the command said that the keeper did not answer. Nor was one in parts, if the machine with part 1 had that port.

**The cause.** The list took longer than the 6 s of a call. The caller took that for silence, and sent it or asked for it again. [The fix for pulls](a-long-message-that-never-arrived.md) keeps a late reply, but only one to a search or a sync.

**The fix.** Those calls wait for as long as their link carries 64 KiB in each 6 s, up to ten minutes. A keeper whose copy has stalled is no longer sent the list again.

**The first attempt** passed its tests, and parts still hung on real machines. Calls to and from the coordinator run inside its session, and show no progress. Those that may have a long list now wait for as long as the session lasts.

**Not built:** assuming that a list has arrived after a timeout. A keeper whose promise is damaged needs it, and does not say so.

**Elsewhere.** A drain hands over by the same code. Parts outside the first site go through their own coordinator, which gives that site 4 s. Waiting longer there needs a way to tell its member of the progress, so
`TestAWholeThatTakesLongerThanACallStillReachesAnotherSite` is expected to fail.

**The cost.** A publish stays with a keeper on a slow link, where a long list used to drive it to another. It already did so for a short list. If the coordinator or its peer drops such a call and keeps the session, it takes the ten minutes.

**The tests.** `TestAListThatTakesLongerThanACallStillReachesItsKeeper`, `TestAWholeThatTakesLongerThanACallStillReachesTheFirstPart`.

**Also left.** A second tester found that keepers are asked one after the other, so a list that takes over a minute lets the other's proposal lapse. Only a spot publisher has two such keepers. Asking them side by side was not tried.
`TestTwoKeepersEachGetAListThatOutlastsAProposal` is expected to fail.
