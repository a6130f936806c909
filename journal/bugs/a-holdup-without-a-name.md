# A holdup without a name

Found by: a test that failed in CI or on starved cores

**How it showed.** On a busy machine, `TestAMachineThatHoldsOthersUpIsNamed` found three pulls waiting for a paused holder, and `status` did not name it.

**Cause.** Only a member with a holding could be named. After a change of coordinator, or ten idle seconds, a whole copy is only in the index, and a silent member's stays there.

**Fix.** A silent member that the index lists for the file is named. If there is none, so are the silent members that have not told this coordinator what they store.

**Cost.** None. No decision depends on it.

**Tests.** `TestASilentMemberIsNamedThoughItHasNoHolding` and `TestAPausedHolderIsNamedByANewCoordinator`.
