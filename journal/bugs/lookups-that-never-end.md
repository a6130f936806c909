# Lookups that never end

Found by: a developer who attacked another's fix on real daemons.

**How it showed.** A tester found it, on real daemons, while attacking [an earlier fix](a-crowd-of-lookups.md). One user asked for 700
unknown identifiers, each with a made-up token, while another site was down. No other user's pull on that machine got a listing any
more. A repository for which the hub gives 500 did the same.

**The cause.** A full table made room only at the expense of a token that had more questions than the newcomer's, or of a question that
had met a 429. Neither holds for made-up tokens, or for callers with none.

**The fix.** A question that has got no further for ten seconds gives its place to any other. It then goes to the end of its member's
queue. At first it went to the front, since it had been sent earliest, and the same 512 questions took every place that came free.

**The cost.** Beside such a crowd, a pull waits about ten seconds for each 512 questions ahead of it.

**The tests.** `TestQuestionsThatGetNoFurtherTakeTurns` and `TestAQuestionThatHasHadItsTurnIsAskedAgainLast`.
