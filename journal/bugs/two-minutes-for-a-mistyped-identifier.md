# A mistyped identifier waited for two minutes

Found by: a review of the project's limits.

2027-01-09

**How it showed.** Once a machine that kept files had left, each pull of an unknown identifier waited for two minutes, and then advised `give-up`.

**The cause.** The pull waited for machines that were already dead.

**The fix.** It exits 5 after 4 s, names some of them, and advises no `give-up`. With no wait at all, a pull just after the start of the adder failed now and then.

**Elsewhere.** It still waits for a member that may be restarting with files of its own, and for another site.

**The test.** `TestOnlyAMemberThatMayKeepSomethingIsWaitedFor`, `TestMachinesThatHaveLeftAreAwaitedForAFewSeconds`.
