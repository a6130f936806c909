# Two publishes for one room

Found by: two testers, on real daemons.

**How it showed.** Two full machines published at once, and a third had room for one second copy. The loser exited 6, and had evicted the last copy of an addition in vain.

**Cause.** [The question whether another machine has room](a-publish-that-evicted-and-then-waited.md) reserved nothing, so both counted on the same.

**Fix.** A yes reserves that room against other publishes that must evict. The publisher renews it every two seconds and ends it when it is done, and it lapses after ten. A machine
counts its own such publishes against what it offers. The second publish waits, says why, and then goes through or exits 6 with nothing evicted.

**Cost.** Two fields in a request. In a full fleet such publishes may take turns although both would have fitted. When nine at once filled nine tenths of three quotas, some exited 6 in 6 runs
of 8 with the first version, against 2 of 8 before it. One that is suspended keeps its reservation.

At first a machine said no to everything during its own publish. A tester showed that one suspended command then held up others that had room.

**Tests.** `TestTwoPublishesDoNotEvictForTheSameRoom`, `TestASuspendedPublishHoldsUpNoOtherThatFitsBesideIt` and `TestAReservationLastsWhileItIsRenewed`.

**What is left.** That machine's own pins, holds and publishes, and publishes that evict nothing, do not respect a reservation, and a restart forgets it. They would have to count it in the store's own reckoning of room,
where two earlier changes lost data and were undone. That has not been tried. `TestAPublishWhoseSecondMachineFillsUpEvictsNothing` is expected to fail.
