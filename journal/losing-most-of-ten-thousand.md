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

**Still open: a silent loss costs a minute.** Without that change the worst wait was 70.5 s. With it, no pull ended in 75 s. The site began to lease again after about 26 s, and then some pieces
waited for `--dead-after`, as if silent members were still in the roster. Bytes flowed again before the run was ended. I did not find the cause, and four simulations of 400 to 2,200 nodes ended in 38 s.
Each is one run, so the change may or may not matter. Look first at which members `goOn` leaves in the roster.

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
