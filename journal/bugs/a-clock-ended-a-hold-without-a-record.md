# A clock ended a hold whose record was lost

Found by: a review of the journal.

**How it showed.** In review. A `kettle path --hold` of a month lost its folder after a week, if both copies of its record were damaged.

**The cause.** A week stood in for the lost time.

**The fix.** Such a folder now stays until its release is held again and `unhold` ends that, or root deletes it. `status` warns meanwhile. A start also extends the week that an earlier release has saved. The cost is that room. Holds for volumes and mounted jobs have no time of their own, and keep the week.

**Test.** `TestNoClockEndsAHoldWhoseRecordIsLost`.
