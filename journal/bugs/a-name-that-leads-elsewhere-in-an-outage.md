# Another hub's commit was remembered for the site

Found by: the project's own list of known issues.

2027-01-09

**How it showed.** The name of a hub on plain HTTP led elsewhere on one machine. In an outage, its later commit was given to the others.

**The cause.** Its listing looks just like a push that only it has seen. But where the name leads can be seen, and nobody looked.

**The fix.** Each reply from memory has the addresses of the hub's name on that machine. A member that shares none with any other, while most agree, is named in `status`, and its memory comes last. At first it was not used at all, and an independent test showed that the mirror's own host then lost even its pins (`TestAStraysMemoryIsUsedIfThereIsNoOther`).

**Rejected.** Making the addresses part of the hub's identity would split a site whenever a load balancer moved. Having a second member repeat each lookup would double the hub's requests, and cannot check a private repository.

**The cost.** Only for such a hub: a DNS query in an outage, for a quarter of a second at most. A push that only such a member has seen loses to the others' older commit.

**What cannot be observed.** One address that leads to two servers gives the same messages as a push, and a site of two has no majority.
[Another site's hub](another-sites-hub-outranked-this-ones.md) stays open too. `TestAnotherSitesMemoryIsUsedUnlessItsHubDiffers` holds Kettle to a promise that a site whose own hub has never answered is given the other's listing, by another URL.
`TestASiteWithAnotherHubGivesNoNameThatThisOneHasNeverAsked` demands the opposite of the same messages. Checking each of another site's names beforehand would tell one hub the names on the other, and still miss an outage that came first.

**The tests.** `TestAMemberWhoseHubsNameLeadsElsewhereIsRememberedForNobodyElse` and `TestAPushThatOneMemberHasSeenAtAPlainHubIsRemembered`.
