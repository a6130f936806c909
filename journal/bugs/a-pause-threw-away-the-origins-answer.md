# A pause threw away the origin's answer

Found by: an independent test of stalls and the origin bound.

**How it showed.** A daemon was paused for 15 s just after it had asked for a tiny file. The hub sent that twice.

**The cause.** The HTTP transport's timeout for headers ran through the pause, and on waking beat the answer that lay in the socket.

**The fix.** Kettle counts that wait itself, in twenty steps, so a pause costs one. Slow servers no longer need a transport of their own.

**Other places checked.** The timers of bodies already work so. Those of dialling and of the handshake cost no bytes.

**The tests.** `TestAPauseDoesNotCountAgainstTheOriginsAnswer`.

**A file of 26 bytes** had been fetched twice in three runs of the recorded check, perhaps for this reason. On 2027-01-09 that did not repeat. The one run whose workload still exists broke no promise, and nor did two others.
Six real daemons then took 3,945 such files once each, under 27 pauses and 37 restarts.
