# Who may declare an outage

Found by: several people who attacked an earlier fix on real daemons.

2027-01-06

**How it showed,** and why.

1. A machine with no route to the hub was cut off from its site, and gave private weights to a token that had been revoked minutes before.
   It coordinated itself, so every member that it knew had tried the hub in vain.
2. In a real outage no private pull finished while one member had another, working `--hub`. Its answers counted as the site's hub's.
3. A site of one used private memory while the hub answered 500 to that token alone, since it had nobody to ask for a second opinion.

**The fix.** That nobody reaches the hub counts only in a majority, whatever `--split-wait` says, and not if all who are present depend on a gateway and some member is
away. Answers from another hub than the site's usual one say nothing about that one. A lone asker puts the failing question again with no
token, and any lookup that the hub has answered in the last six seconds shows that it is not failing.

**The cost.** In an outage in which the hub is silent or refuses connections, a minority of a site gets no private release. The first
private answer from memory may take six seconds and not three.

**The tests.** `TestPartOfASiteCannotDeclareAnOutage`, `TestAMachineThatReachesNothingGivesNoPrivateRelease`,
`TestAMemberWithAnotherHubHidesNoOutage` and `TestAHubThatFailsOneTokenIsNotFailing`.
