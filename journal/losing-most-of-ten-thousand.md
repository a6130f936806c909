# Losing most of ten thousand

2027-01-08

## The problem

Four fifths of 10,003 real daemons were killed in mid-release, and replaced. No pull ended in 90 s, and the site had not recovered after two minutes. With 1,200 on one machine the same took 11 s.
Separately, 21 of 1,000 simulated schedules of mass loss failed with `--head 4`, mostly because a side had none of the first in line, and never gathered.

## Recovering

| Cause | Change | What it gains |
|---|---|---|
| A group's waits grew with the site, to 51 s. They dated from when every member dialled the successor. And the missing held the places of their own replacements. | Waits stop growing at 2,000 members. Without a majority, only sessions count towards the limit. | Together, simulated at 10,000 with the seeds lost too: the worst wait fell from 86.6 to 42.2 s, for a floor of 32. Real daemons recovered, on twice as many machines, with the origin idle for 24.9 s. |
| Seeds sent newcomers to the first 24 in line, dead or not. The live ones filled up, and 7,500 replacements waited for 15 to 20 s. | Heartbeats name the stewards that are present. | Three quarters then joined within 4 s, but the origin still idled for 23.9 s. The simulation missed it, since its newcomers ask many machines. |
| The last machines to die, two seconds after the first, probably began a second wait once the rest had gone on. | A large group waits up to 4 s more for those. | The origin idled for 13.2 s, in one run. |
| A silent member counted as present for 20 s. | A group's sessions end once its leader has been silent for 4 s. | Simulated at 6,000: the origin idled for 3.2 s, against 13.3. |

**Built, removed and restored:** a leader that ends a member's session once its machine has acknowledged nothing for 4 s. In the simulation it gained nothing: 32.8 s against 32.9, with 10,000 members and 1,536 pieces.
Then three fifths of the real daemons fell silent. Those under surviving leaders kept up a seeming majority for 21 s, while replacements were turned away. With it, that ended after 8 s.

## A silent loss that waited for `--dead-after`

Without that change the worst wait was 70.5 s. With it, no pull ended in 75 s. Four simulations of 400 to 2,200 nodes all ended in 38 s.

The logs show that the group did go on, about 31 s after the cut, and then fetched eight pieces. Counting back from its last byte, the origin began again 44 to 47 s after the group went on. That is the 46 s for which a new majority of this size declares nobody dead,
so some silent member was probably still in the roster. One is enough: a piece that was lost with its fetcher stays paid until every member that could have received it has reported, and writing off such leases spends the slack.

`goOn` keeps the members that seem paused, and a member seemed so for good once its machine had held one probe open for a second. So does a machine that hangs on its way down, or is cut off in the middle of a probe's handshake.
The simulation's crowds vanish in one instant, and never met this. With one of 12 lost machines hanging for 3 s first, the origin idles for 58.9 s in place of 9.8.

| Option | Verdict |
|---|---|
| Drop the paused with the rest | Breaks the origin bound for a holder that really is paused: 1.35 copies in the simulation. |
| Drop them in `goOn` if their last open probe is old | Among thousands of absent members, one that has lost its probe gets no other for minutes. And a probe outlasts its machine by 10 s. Not built. |
| **Keep them, probe them at once, and drop those that have then been silent for as long as the rest** | One that still accepts connections 10 s after the group went on has the usual `--dead-after`. In that simulation the origin idles for 24.0 s. |

**The question for a cluster:** the logs do not name who stayed. Is it such members that 10,000 real daemons leave in the roster, and does the release now end without that wait? One machine runs 1,200, and cuts them all off in one instant.

Two runs with the fix and a trace of the roster, on 32 machines of 8 cores, some of which lost 15 to 38% to steal. In each, 6,000 of 10,003 daemons were lost and replaced, and all 10,000 remaining pulls ended with the same bytes. The floor is 32 s.

| The lost | The group went on after | Kept as paused | Origin idle | Worst wait | Copies |
|---|---|---|---|---|---|
| Are cut off | 13 s | 0 | 16.4 s | 59.4 s | 1.129 |
| Hang for 7 s, and are then cut off | 34 s | 14, all dropped within about 6 s | 31.4 s | 69.0 s | 1.062 |

So real daemons do get kept in this way, and the fix drops them. That the run of 75 s had such a member remains an inference: a plain cut left none this time, and no run had the trace without the fix.
The simulated site is too small for `vanished` or `stillLosing` to apply, so the bug is older than both. The first may make it likelier, since members are probed sooner.

Two things are left. Survivors that find a new leader late begin the group's 10 s of settling again, which is why it can take over 30 s to go on. And from reading `wanting` and `prudent`, a file of 16 pieces that has spent three
can afford a fourth but may not risk it, and then does not fetch its unpaid pieces either. That would explain why one file of that run lacked nine pieces. It has no test.

## Gathering without the head of the line

| Option | Verdict |
|---|---|
| A longer head | Moves the limit, and every round pays for it. |
| Each member keeps 64 others at random | By calculation, gathers nearly all if 5% survive, but under half if 1% do. Not built. |
| Every member keeps the whole roster, renewed now and then | Each join again costs a write on every machine. Not built. |
| **Each member gets all addresses once** | Of any two, the later list names the other, so nothing is left to chance. |

The list is 70 kB at 10,000, and travels as a parcel, to 200 members a second. A coordinator with an abridged roster probes it, the nearest addresses first. That replaced the four neighbours in each abridged roster.
The same 1,000 schedules then all passed. Of 3,000 others, one failed for another reason: three slow machines took turns to step down, and each takeover began their minority's wait again. Without a majority, a node now steps down only once.

Unpacked, the lists took a test of 1,000 members from under 40 MiB to 60.

**A majority without any steward still waits `--dead-after`.** It could count its votes without knowing names. But the replicas of the budget are stewards, so it would have to wait as long for
what the silent may hold. A random half of a site lacks all 24 once in 16 million times.
