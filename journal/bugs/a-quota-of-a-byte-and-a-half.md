# `quota = 1.5` was taken for one byte

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A quota whose unit had been forgotten was accepted, unlike `500`.

**Cause.** It was rounded down to 1, which is allowed, and means "as little as possible".

**Fix.** A size with a fraction needs a unit.

**Other places checked.** All sizes share the code. A rate of `1.5` still means one byte a second, which evicts nothing.

**Cost.** None.

**Test.** `TestASizeWithAFractionNeedsAUnit`.
