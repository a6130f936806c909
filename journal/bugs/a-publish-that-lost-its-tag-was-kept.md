# A publish that had lost its tag was kept for ever

Found by: the recorded check, and an independent test that narrowed it down.

2027-01-09

**How it showed.** Two sites were cut apart. A publish died between its two decisions, and the other site bound its tag to other files. The first site kept both copies for good, `ls` showed them as published,
and `drain` handed them on. Only `unpublish` freed them, and that ended the confirmed release too.

**The cause.** Only the publisher ended a tentative record that had a confirmed rival.

**The fix.** A keeper gives up such a copy once every site has answered and none is divided. A drain then passes over it, and `ls` does not give it the tag. The files become cache.

**The same without a rival.** Three more recorded runs had a drain end one attempt of a publish, whose next was bound and then interrupted. Only its publisher may confirm such a record, so `--keep` never saw it. Its keepers
now let go in the same way. The voters first record the lapse of their attempt, and refuse it from then on, so a delayed request shows no tag without copies. A leader of an earlier release does neither, and such a tag is then
copied from the cache. The tag stays reserved for that content.

**Not built:** having the coordinator end the record. It may have been confirmed on a side that is out of reach, and its end would then destroy a release whose `publish` had exited 0. A keeper risks no such thing: that
exit waits until it has the confirmed binding itself.

**Elsewhere.** Two tentative records of one tag keep their copies until either is published again or the tag is unpublished, which then ends nothing that anybody has seen.

**The cost.** None. The room stays taken while a site is silent.

**The tests.** `TestAnAbandonedPublishThatHasLostItsTagLeavesNoCopy`, `TestAnAbandonedPublishWithALapsedAttemptLeavesNoCopy`, `TestAPublishThatSeemsToHaveLostItsTagIsKeptWhileASiteIsSilent`.

**What is left.** A second tester found that such a record still owns its tag, as it did before, though nobody keeps its files now. To free the tag needs a committed record that no other site can have confirmed, and that was not tried.
`TestAnAbandonedPublishThatLeavesNoCopyFreesItsTag` is expected to fail.
