# A vote that a firewall took

Found by: a tester, on real daemons.

2027-01-06

**How it showed.** A firewall refused connections between the coordinator of three and another member. The coordinator then crashed, and the rule was removed. The other two formed the site, but names waited for `kettle give-up`.

**The cause.** The registrar drops a voter whose machine refuses connections [at once](votes-on-names.md), so that the site outlasts a second fault. That left two voters, with the coordinator as the chair.

**What is open.** It is a wait, and gives no wrong answer. The cure would be to keep the vote of a member that the roster still hears through a relay. The service for names is not told who is present, and that has not been tried.

**Test.** `TestASiteOfThreeOutlivesACrashJustAfterAFirewall` is expected to fail.
