# A former leader that nobody would elect

Found by: CI.

2027-01-09

**How it showed.** One of two voters was paused for three seconds. Four seconds after it woke, a pull of an unknown tag exited 5, "the voters on published names have no leader", in place of 3.
On real daemons, about one such pause in thirty ended that way.

**The cause.** The leader had stepped down during the pause. The other voter woke, read its old heartbeats, and so had a leader, for whose sake Raft refuses every candidate.
It would have forgotten that leader after a second of silence. But any message of the leader's ended the silence, even its requests for a vote. So the election waited for two of those to come a second apart, which three in ten do.

**The fix.** A voter forgets its leader when that asks for a vote. A leader that steps down for lack of a majority stands again at once. The slowest of 80 such pulls then took 0.54 s.

**Elsewhere.** Any two voters that need each other could meet this, after a pause, a cut or a busy moment. Changes only waited. `pull`, `tags`, `watch` and the endpoint share one lookup, which gave up after 4 s
even if the voters were merely electing or saving. It now tries for 20 s while they lack no machine.

**The cost.** If the voters reach their coordinator and not each other, an unknown tag takes 20 s to exit 5.

**The tests.** `TestTwoVotersElectALeaderSoonAfterOneWasPaused` failed on 13 seeds of 100. `TestALookupWaitsForVotersThatAreOnlySlow` shows the lookup.
