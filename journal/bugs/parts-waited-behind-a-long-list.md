# Parts waited behind a long list

Found by: CI's tests, run repeatedly under load.

2027-01-10

`TestAMachineGetsALongListOnceForAllItsShares` failed about once in twelve runs, also at b7b3db12. Its log showed every part saying "not in touch with its site" as part 1 began to send the list to a keeper that was also the coordinator.
Sometimes the parts were then forgotten, and had to send their files again, one after the other.

**Cause.** A link with a long message stopped taking calls only at that call's first look, after half a second. Whatever was sent before then waited behind the list, and timed out. That could be a part's heartbeat, or another long message.

**Fix.** A call takes another link as soon as a long message is pending. A link that was left behind is closed once its calls have ended.

**Cost.** One handshake whenever a call overlaps a message of over 16 KiB to the same peer.

**Test.** `TestACallThatFollowsALongRequestAtOnceDoesNotWaitBehindIt`. In the first test's simulated time, the slowest of some dozen runs now takes 3 min 19 s, where it took 9 min 44 s of the 10 allowed.
