# A copy of a voter could not be drained

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** A voter's backup was started on a spare machine. `drain` there said for ever that it still voted.

**The cause.** A disk that has moved answers for the voter at its old address, and the drain waited for that voter to be replaced. But that was the original, and healthy.

**The fix.** The machine asks that address. A voter that still runs there has its own disk.

**The test.** `TestACopyOfARunningVoterIsRelievedOfItsVote`.
