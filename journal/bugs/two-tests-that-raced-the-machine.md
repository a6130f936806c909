# Two tests that raced the machine

Found by: the independent review of 068da50.

**`TestOriginRateHoldsForTheWholeSite`** demanded exactly one copy of a file that three machines pull, and failed at up to 1.08. With a
pause of 1.8 s it failed in 0 of 40 runs when all daemons paused, 0 of 40 when the coordinator did, and 2 of 40 when one member did. That
member had a lease, and the site spent slack on it, as it should. Giving each machine its own file did not help: on
starved cores the hub itself stalls, and 8 of 56 runs still failed. The test keeps its pulls and its ceiling, and checks the origin bound.
The simulation has the exact count for the same pulls, now also with all daemons paused.

**`TestIdleNodesFetchForAskersThatUploadBadly`** demanded that helpers fetch a quarter of a file that the hub sends in six seconds. On
starved cores it failed 6 of 28 runs before the recent changes, and 5 of 28 after. A node needs two neighbours backlogged for a whole second to
find its uplink slow, and by then the askers had fetched the file themselves. That is speed, and costs no promise. The askers now find out on a
file that does not end, and the same share and bound are demanded of the next file.
