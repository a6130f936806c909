# Ranks that are one call apart save nothing

Found by: an independent test. It is still open, and b7b3db12 has it too.

2027-01-10

Two ranks get `SIGTERM`. One has begun step 2, and the other has not. Both handlers publish `@preempted`, and wait for ever.

**Cause.** A rank publishes the steps of one name in order, so the first rank's last step queues behind step 2. The second rank never entered that step, so it posts no notice.

**No fix has been tried.** The meeting could fail a part whose missing rank is attending a later tag of the same name. To tell which tag is later, each part would have to name its rank's previous tag, which changes the messages.
A rank cannot decide alone, since a rank that is merely slow looks the same to it.

**Test.** `TestRanksThatAreOneCallApartSaveALastStep`, which is expected to fail.
