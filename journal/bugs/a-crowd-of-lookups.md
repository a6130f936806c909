# A crowd of lookups

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** A script with a token that was over its quota asked an endpoint about 600 models. Every other user's pull on
that machine then failed with "too many different lookups".

**The cause.** The coordinator keeps 512 questions for each member, whoever brought them, and refused the next one for good.

**The fix.** When a member's share or the whole table is full, the newest question of the token that has most gives way, or else one that the hub has
put off with 429. A question
with no room is not refused: its member asks again, 32 at each tick, and its caller is told that it waits.

**The cost.** None, but for a flag in each of two messages.

**The tests.** `TestOneTokensQuestionsLeaveRoomForOthersOnItsMachine` and `TestAQuestionThatHadNoRoomIsAskedAgain`.
