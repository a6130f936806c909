# A refused publish left its files open

Found by: an independent test of the fix.

**How it showed.** Other weights under a taken tag exit 2. A user on another machine then got them by listing their digest.

**The cause.** The fix for `add` still opened a publisher's files once they were stored, since the keepers copy their marks.

**The fix.** The publisher opens them when it succeeds, and each keeper when it sees the tag bound. A pull opens a copy that it took a moment too early.

**Other places checked.** Parts, a keeper that restarts before the binding, and a copy that is replaced later. A private file that is published stays closed to its digest.

**The cost.** A keeper renames a mark for each file. One that still runs 0.2.0 keeps its copy closed, so that it is no base for deltas.

**The test.** `TestOnlyAPublishThatBindsItsTagOpensItsFiles`.
