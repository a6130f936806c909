# An answer to no token

Found by: a developer who read the code, and then the recorded check of the promises.

2027-01-06

**How it showed.** Found by reading. A member that had been asked to put a question with no token could be sent to put it with one, before
the first answer came. That answer, "no such repository", was then given to the token's holders, and recorded as their refusal.

**The cause.** The coordinator matched an answer to a member, and not to the order that it answered.

**The fix.** Each order has a stamp of its own, and the coordinator remembers which were to be put with no token. It costs nothing.

**The test.** `TestALateAnswerToNoTokenIsNotTheAnswerToOne`.
