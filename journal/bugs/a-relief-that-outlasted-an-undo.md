# A relief outlasted the undoing of its drain

Found by: an independent test of the fixes for drains.

2027-01-09

**How it showed.** A machine drained, undid that, and came to have the last ordered copy of an identifier. Its next drain timed out, it stopped, and the site denied the identifier.

**The cause.** The first drain's mark, that another machine had vouched, was still on the disk, and counted as soon as the machine was drained again.

**The fix.** An undo clears the marks.

**The test.** `TestAMachineIsDrainedWhileOthersKeepItsOrderedIdentifier`.
