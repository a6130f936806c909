# The age of an answer

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** After a pause, a coordinator, a member or an endpoint gave a commit that the branch had left a minute
before, with no note, and private weights to a token that had been revoked as long. A node that was paused in its own lookup was
given a remembered listing although the hub was well.

**The cause.** Every layer dated an answer by when it arrived. One that had lain in a socket counted as new, was shared with
callers who came after the pause, and was then kept for 5 or 30 s more. The endpoint's cache was emptied only by a timer, and after
a pause the waiting requests were quicker than the timer. The coordinator took a paused agent's silence for the hub's.

**The fix.** A `Lookup` has a stamp, and its `Answer` gives its age at the moment when that `Lookup` arrived. Each hop counts back
from when it sent the question, so the date can only be too early, and no clocks are compared. A listing carries that date, and
each user checks it: the caller of a lookup, the endpoint for each request, and a pull before each file that it delivers. Spans
use the longer of the monotonic and the wall clock, because the first stops in a suspended machine. Memory stands in for silence
only if an agent is there to reply, and a member that was paused asks again.

**The cost.** A caller who joins a lookup that is over 5 s old waits for a second one. A private file is not delivered while its
permission is over 45 s old, so deliveries pause if a renewal takes over 15 s; a public file waits 10 s at most. `Lookup` and
`Answer` have new fields.

**The tests.** `TestAPausedNodeGivesNoOldCommit`, `TestAnAnswerThatWasDelayedShowsItsAgeAndIsNotReused`,
`TestAnAnswerIsAsOldAsItsQuestionHoweverLateItIsRead`, `TestAnAnswersAgeIsCheckedWhenItIsUsed`, `TestASilentAgentIsNotASilentHub` and
`TestOurOwnPauseIsNotAnOutage`. `TestARequestThatTimedOutInAPauseIsNoOutage` has a real daemon paused in its own lookup.
