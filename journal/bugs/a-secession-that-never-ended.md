# A secession went on after its machines were back

Found by: running the tests of membership a few ticks early and late.

2027-01-09

**How it showed.** Two tests were known to pass by one tick. Every wait in them was made up to three ticks shorter or five longer, and each of the two proved to hide a bug.

**The first.** A side that has gone on alone counts the former machines that return, and until there are enough it does not speak for the site on names. A machine that began to coordinate before it found the side
was sent its roster, and then joined as if it had been part of the secession. It was never counted, so the side could need `give-up`. A node now names a secession only once it has had a session in it.
One that restarts between the two steps is still not counted, which costs a wait and no wrong answer.

**The second.** A heartbeat that asked for a report at once was forgotten if another was read in the same turn, so `add` took an interval longer. The request now stands until it is taken.

**The tests.** `TestASecessionEndsOnceMostOfTheFormerMachinesAreBack` and `TestOnlyAnAnnouncementAsksMembersToReportAtOnce` now try each moment of a period.
