# `watch` went back on a doubtful answer

Found by: an independent test of watchers and orders

**How it showed.** With the machines that knew t2 stopped or wiped, it printed t1 again.

**Cause.** It printed whatever "latest" meant, although the site had not answered.

**Fix.** It goes back only on the record of an unpublish, while the voters answer, and it reports the doubt. [The design](../which-version-is-next.md) has the options and costs.

**Elsewhere.** `prefetch --follow` had the same mistake, and shares the rule.

**Test.** `TestWhichTagsAreWatched`, "an old table does not take it back".
