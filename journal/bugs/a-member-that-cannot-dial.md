# A member that cannot dial

Found by: the independent review of 068da50.

**How it showed.** One machine could be dialled but could not dial. After the rest of its site had restarted, no new release could be pulled.

**The cause.** A coordinator with no copy of the budget waits for every member to report or die. This one answered every probe, so it never
died, and it could not open a session to report. A machine on a crawling link did the same.

**The fix.** A member that answers probes and has not joined for three times `--dead-after` becomes
[dormant](a-paused-holder-is-alive.md). The wait is that long because a slow link may need it.

**The cost.** What only that member holds, and has never reported to this coordinator, is fetched again.

**Test.** `TestAMemberThatCannotDialIsNotAwaitedForEver`.
