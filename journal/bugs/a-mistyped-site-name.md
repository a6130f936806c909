# A mistyped site name

Found by: the independent review of 068da50.

**How it showed.** A rollout with a wrong `site` passed `/readyz` on the first two seeds, went on, and split the site.

**The cause.** A roster under another name was taken for an empty disk, so those seeds founded a site.

**The fix.** The daemon refuses to start, and says how to correct the name or move the machine. A node that has never known another
may still change its name. The roster's heading has a checksum now, so that a flipped bit in it does not stop the daemon. A roster
that cannot be read was taken for an empty disk too, and now stops the start.

**The cost.** Moving a machine to another site takes deleting one file.

**Tests.** `TestAMemberDoesNotStartUnderAnotherSitesName` and `TestARosterThatCannotBeReadIsNotAnEmptyOne`.
