# A new site that lost one of two seeds

Found by: a tester of the core, on real daemons.

**How it showed.** One of two seeds was killed in a site's first half second. Three machines of four then waited for it.

**Cause.** At a first boot only the first seed in line won a tie, though the second may be the one that coordinates. And if the coordinator
died, the other seed had not yet heard of those that had joined.

**Fix.** A seed that has taken a roster is past its first boot, and wins no such tie, so the coordinator may. A member reports its first
roster at once, and a small site hears of new voters at once. Two seeds with no third machine still wait, as any site of two does that loses
its coordinator.

**Cost.** One more report when a machine first joins.

**Tests.** `TestANewSiteSurvivesTheLossOfOneOfTwoSeeds`.

**What is left.** `TestANewSiteOfTwoSeedsOutlivesOneOfThem` is expected to fail. Letting a lone seed win that tie was tried, and two wiped seeds that were cut apart then started a second site, in
`TestANodeThatLostTouchStartsNoSecondSite`.
