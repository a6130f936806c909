# One standing order evicted another's files

Found by: an independent test of b7b3db12.

**How it showed.** Two orders covered one version, one of them with `--include`. To make room for that one's next version, the machine evicted a file that only the other kept, even the last copy of an ordered identifier.

**The cause.** The copy that yields its room was found by name and version, and both copies had those.

**The fix.** Each copy carries its own number, and only that copy counts as cache. It costs nothing.

**Test.** `TestACopyYieldsNoFileOfAnotherOrderForTheSameVersion`.
