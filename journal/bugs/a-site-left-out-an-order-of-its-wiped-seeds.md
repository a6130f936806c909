# A site left out an order that its wiped seeds had confirmed

Found by: the recorded check.

2027-01-09

**How it showed.** Two machines of seven, the seed among them, were wiped and cut off. `keep` exited 0 there. The other five listed their orders without that one, and exited 0 too.

**The cause.** The two see what a new site sees, and orders need no founding. The five doubted their list only after losing a third of the site.

**The fix.** A new site takes orders only with most of its seeds. So a site that lacks those, and has neither drained them nor given them up, says that its list may be incomplete, and names them. So does every other site.
The two conditions cover each other, whatever the size of either side.

**Elsewhere.** `unkeep` said "no such order" with exit 3 while another site was silent, and on wiped seeds of a fleet with a namespace. It now exits 5 whenever the list would.

**The cost.** While most seeds are down, or the only one, `kettle keep` prints its list and exits 5, and it and `watch` start 2 s later. Orders are still given, ended and followed.

**A narrower rule** also needed two absent machines, so that the loss of a sole seed called for no operator. But that seed may be wiped, and joined by a machine which the site has never seen, and the two look the same.
The rule was dropped, since a doubt is better than a wrong list. A tester also found that other sites were not told at first.

**What is left** is wiped machines with another `--join`, for which a site would have to doubt whenever any machine is absent, and the answers of the wiped side in a fleet with no namespace. [No rule can mend that](../wrong-answers-that-no-rule-can-mend.md) without a founding.

**An attempt at the first** doubted whenever a disk of the register was absent. It cured the test, and broke no other about names. But one machine that is off is a site's usual state: `kettle keep` then exits 5, as no script for 0.2.0
expects, and a machine that has restarted frees no copy whose order it cannot explain. Doubting from two absent machines on misses one that is wiped and joined by a newcomer. Neither was kept.

**The test.** `TestASoleSeedAndANewcomerConfirmNoOrderThatTheirSiteLeavesOut`, `TestWipedSeedsThatAreCutOffConfirmNoOrderThatTheirSiteLeavesOut`, `TestNoOrderIsDeniedWhileAnotherSiteIsSilent`, `TestNoSiteVouchesForOrdersWhileAnotherLacksItsSeeds`.
