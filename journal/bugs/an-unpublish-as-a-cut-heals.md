# An unpublish as a cut heals

Found by: a tester of the core, on real daemons.

2027-01-06

**How it showed.** Two sites were cut apart, and one published the same files again. The cut healed during an `unpublish` in the other. That exited 0 and named no site, but the tag went on working in both.

**The cause.** It ended the publishes that it knew of after its first round, and reported who had not answered the last. It went round again only if its own site had answered late.

**The fix.** It goes round again whenever any site answers for the first time.

**The cost.** One more round in that case.

**Test.** `TestAnUnpublishEndsWhatASiteThatAnswersLateHasPublished`.
