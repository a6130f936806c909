# Ranks that were one call apart saved nothing

Found by: an independent test. b7b3db12 has it too.

2027-01-10

**How it showed.** Two ranks got `SIGTERM`. One had begun step 2, and the other had not. Both handlers published `@preempted`, and waited for ever.

**Cause.** A rank publishes the steps of one name in order, so the first rank's last step queued behind step 2. The second rank never entered that step, so it posted no notice.

**Fix.** A rank whose step has waited behind another for a second tells the coordinator both tags. If another rank is waiting at the later tag, and is absent from the earlier, it has skipped that one, since it too publishes in order.
The earlier step then fails with code 5, and the later one goes on. Two other histories look alike, and are ruled out:

- The other rank has finished the earlier step, and this machine has not heard. So the daemon first asks the voters whether the tag is bound.
- The other part is left from a run that has died. So both parts must have been heard for 2 s together.

| Option | Verdict |
|---|---|
| Each part names its rank's previous tag | Both ranks name step 1, so that does not say which tag is the later. Only the queue of the rank that is ahead does. |
| Begin a queued step early, beside the one before it | It needs no message. But a step that is merely slow could be bound after its successor, and become the latest. |

**What is left.** A rank that waits for its step before it looks at a handler's flag never queues the last one, and nothing can know of that. `timeout` ends such a wait.

**Cost.** One more process for each rank while a step has been queued for over a second, and one call to the coordinator every 2 s. The skipped step is a failure like any other, so it sets the exit status unless the program hears it.

**Tests.** `TestAStepFailsOnlyIfARankHasSkippedItForTheNext`, `TestThePartOfARunThatHasDiedSkipsNoStep`. `TestRanksThatAreOneCallApartSaveALastStep` was expected to fail, and gave the last step 3 s so as to end soon. It now waits for the outcome, and also tries ranks two calls apart.
