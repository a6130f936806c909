# "Private" did not spread

Found by: an independent test.

2027-01-10

**How it showed.** A repository turned private, and a stranger still got its files under a repository that listed their digests. The files had arrived after the change, or lay on a machine that was off for the refusal,
or on any other machine if only a member's lookup had shown the change.

**Cause.** A node closed only the files that it had at that moment, once, and only when a refusal reached it.

**Fix.** The gate knows the pulls that run on a public listing, and closes all their files, stored or not. The coordinator announces a listing that has turned private as it does a refusal.
Each node asks whether its public repositories have been closed, at its start and now and then. A start also closes what is still open under a closed name.

| For a node that was away | Why not |
|---|---|
| Repeat the announcements, as for pins | Every typing mistake is a closed name, and the nodes that heard it cannot tell which matter. |
| Search every node's memory for each name | A rolling restart would cost names times members squared. |
| Ask the hub about each name | Requests that no user has made, and it would close what nobody has heard refused. |
| Ask only at a start | A node that was silent, or whose site was cut off, does not start. |
| **Ask the coordinator, which asks four members and each site** | Chosen. Every node that was there has the record, so a few will do. |

**Cost.** One small call for each node with public repositories, every 15 to 22 s, and at most 20 a second for a site. A start reads the whole catalog once, in the background.

**Tests.** `TestEveryHolderClosesARepositoryThatHasTurnedPrivate`, `TestFilesThatArriveAfterARepositoryHasTurnedPrivateFollowIt`, `TestAStartClosesTheOpenFilesOfAClosedRepository`,
`TestEverySiteIsToldOnceThatANameHasTurnedPrivate`, `TestAnotherNodesRefusalClosesANameUnlessThisOneKnowsBetter`. `TestACrowdsRefusalIsAnnouncedOnceUnlessTheOriginHasRelented` counts the new announcement too.

## Two gaps in the fix

Found by: an independent test of the fix.

- **A holder that was paused** sent its files to a waiting stranger half a second after it resumed, and the receiver kept them as public. A node whose round is 20 s late now holds back its pieces, deliveries and word on owners until it has asked,
  for five seconds at most. Refusing the pieces would have sent honest pulls to the origin. (`TestANodeThatWasAwayGivesOutNothingUntilItHasAskedAgain`)
  The first second after a start, or after a long cut in the network, was [covered later](a-returning-holder-served-private-files.md).
- **Private, public and private again.** The site that had never seen the public spell announced nothing, and its old refusal was older than the other site's yes. Each private lookup now renews the date at the coordinator, which answers for the site.
  Announcing every private lookup would restart the long listings that members are fetching. (`TestASiteThatSawARepositoryPublicHearsThatItIsPrivateAgain`)

**The simulation.** CI failed `TestAMachineThatReachesNothingGivesNoPrivateRelease`, because simulated nodes treated every refusal as false. The announcement that a private release is not public is true. They now accept exactly that, with no credential, and only in a scenario whose releases are private.
