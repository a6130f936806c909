# An old commit in silence

Found by: the independent review of 068da50.

2027-01-05

**How it showed,** and why.

1. After a long listing the branch is looked at again. If that one request failed, the first commit was given to everyone who had
   joined since, with no note.
2. `--quiet` hid the note that a listing was remembered, or that a site had not answered about a published name.
3. The hub refuses an expired token even a public repository. That was taken for the refusal that a pin outlasts, so the token got
   the pinned commit as `main`.
4. When the lookup went to machines that had lost their route, the healthy ones that waited with them were given memory too.

**The fix.** The listing of the first case keeps [its true age](the-age-of-an-answer.md), so its callers ask again. A quiet pull prints
those two notes. Before a pin answers a caller who has a token, the hub is asked without one. Memory is given only to members that have
failed themselves or are cut off, unless [the fault is the hub's](a-revoked-token-behind-a-gateway.md).

**The cost.** One more lookup in the first and third cases. In an outage with many askers, the first answer from memory can take
six seconds and not three.

**The tests.** `TestAFailedSecondLookPassesOffNoOldCommit`, `TestAQuietPullSaysThatItUsedMemory`, `TestAPinDoesNotAnswerForAnExpiredToken`,
`TestOtherMachinesLostRoutesAreNoOutage` and `TestMemoryThatServedACutOffMachineIsNotReusedForAHealthyOne`.
