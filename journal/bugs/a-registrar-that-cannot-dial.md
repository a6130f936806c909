# A registrar that cannot dial

Found by: a tester of the fixes, on real daemons.

2027-01-06

**How it showed.** A machine that could be dialled, but could not dial, became the coordinator. Pulls from the hub went on. `publish` waited for ever, and
`status` did not say why.

**The cause.** Members join a coordinator, but a registrar polls its members. So it was first in line, answered every call, and never had a head count.

**The fix.** A member that is not polled calls the registrar anyway. While the registrar cannot dial a majority, it sends its requests back over those links, and
keeps trying to dial. `status` names it meanwhile, and it is the last to be asked for a copy. That also lets a site publish when most members let no connection in.
Handing the role to the next in line was the other option, but in that second case every member would end up as its own registrar.

**The cost.** Names wait for up to 10 s until the members have called, and a publish that chooses it as a keeper meanwhile loses 30 s. Other sites count as not answering in this one, as before. While most members let nothing
in, a copy on one of them counts as a copy, though nobody can fetch from it; no copy is trimmed on its word. Two disks still have the release, and
`status` warns until the ports are open.

**Tests.** `TestACoordinatorThatCannotDialHoldsUpNoPublish` and, on real daemons, `TestPublishingGoesOnUnderACoordinatorThatCannotDial`.
