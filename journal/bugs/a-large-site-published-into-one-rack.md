# A publish did not wait for an absent rack

Found by: an independent test of the core.

2027-01-10

**How it showed.** A site had 66 lasting machines in one rack and 2 in another. Six seconds after the small rack was paused, `publish` exited 0 with both copies in the large one. A site of 8 rightly waited.

**The cause.** The coordinator knew an absent member's rack only from the register, and a site with machines to spare replaces an absent voter after a second.

**The fix.** It takes the racks from the directory of machines as well.

A review had noticed a second way into one rack. If a stalled keeper recovered while another rack was awaited, it counted as the second, and the tag was bound. The pair is now judged again.

**The tests.** `TestAPublishWaitsForAnAbsentRackThatHasLeftTheRegister` and `TestAStalledKeeperThatRecoversDoesNotEndTheWaitForAnotherRack`.
