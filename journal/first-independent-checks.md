# The first independent checks

2027-01-05

This is the record of the checks that were made up to commit `0bad69e`: on one machine, on separate machines and in the
simulation. It predates upload slots, helpers, `Coverage` and the present rules on listings and access.

## On one machine

**5 January 2027, commit `0bad69e`**, on one shared machine of 32 cores, with default settings and fresh seeds. Whoever ran it
had written none of the daemon. No file was wrong or partial, and no content had two identifiers. **Real nodes broke no promise. In the
simulation, promise 3 broke where every `--join` node had been wiped.** One pass does not rule out a rare failure.

| Run | Result |
|---|---|
| `make audit`: 51 lab scenarios of 1 to 150 nodes with 350 faults, and the 47 tests of `tests/audit` | All passed. |
| `flips-full-disks`, a repair while its fetchers' disks fill up, which this round added | Passed. |
| 40,000 simulated schedules | All passed. Other searches of this size find one or two that break the origin bound, [in ways that are not all fixed](#what-it-still-finds). |
| 10,000 more, aimed at `--join` nodes that return to a troubled site | **15 broke the origin bound**, at up to 2.0 times. In each, every `--join` node had been wiped, and a cut or a freeze struck just after they started. |

The workloads in [`scenarios/audit/large`](../scenarios/audit/large) have hundreds of real nodes. All but the last have three overlapping
releases of 8 to 36 MiB, late joiners, and links from 640 KiB/s to 12 MiB/s. Coordinators and fetchers are among the victims.
Each needs root, and one to four minutes:

    kettle-lab run scenarios/audit/large/crashes.toml
    scenarios/audit/large/judge --doctor out/crashes/history.json

That `judge` shares no code with [the lab's checker](../docs/reference/checker.md), and excuses no origin bytes. With `--doctor` it also spoils the record
once for each of its rules, and must object each time.

| Workload | Nodes, sites | Faults, counted by victim | Complete pulls | Costliest shard | Costliest small file |
|---|---|---|---|---|---|
| `crashes`: killed, frozen, cut off | 500, 4 | 466 | 700 | 1.13 | 1.00 |
| `disks`: wiped, rotted, put back | 400, 3 | 376 | 560 | **1.46** | **2.00** |
| `splits` of sites that pool their links | 450, 3 | 405 | 630 | 0.94 | 1.00 |
| `one-site`: all kinds, and 60 die for good | 600, 1 | 517 | 758 | 1.13 | **1.66** |
| `forgetting`: three reboots of all, with the only holder frozen | 300, 1 | 901 | 280 | 1.28, with the holder's copy | 1.00 |

All five passed the lab's checker. The `judge` objects to seven files, which promise 3 does not cover. Four are of one release whose only holder
in a site was wiped: the one other node that wanted it had a link of 640 KiB/s, and held none of it yet. Three are files of 200 KiB whose fetcher was
killed in the middle of their only piece.

**The lab's check of a link's bytes was replaced before this round**, and the change was reviewed as part of it.

- The old one was wrong. It allowed too little for a coordinator's packets: one that had no pieces to fetch took in 5.3 MiB, of 4.3 allowed.
  Coordinators took in 97 bytes a packet or more besides pieces. The check now takes off 66, the headers that every packet has. The change first took off 88.
- Over 1,510 restarts in seven large runs, the new allowance is smaller for 1,504. It is larger for six coordinators, by up to 6.9 MiB.
  Had each node fetched again all that it held, the old check would have caught 121 and the new one 185. Only the old one catches a coordinator that held 4 MiB.
- So this count stays coarse at these sizes. The node's own count and the hub's are exact.

The whole check also ran on five earlier commits. The simulation broke the bound in one or two ordinary schedules on each of the first four.
On `223bb3c` the scenario `tiny-files-cut` broke promise 3, which is now fixed. On `33b1b68` and `96fd828` `one-site` failed the old check of a link, at a restarted
coordinator, and on `96fd828` `crashes` did too, at a slow node that was sent pieces twice. Those two seeds of `96fd828`, 100367902 and 414648207, now pass either check, though
a seed does not fix the timing. Nodes on 640 KiB/s that never restarted took in up to 1.42 times what they needed then, and up to 1.24 now.

In [`flapping-origin-link`](../scenarios/flapping-origin-link.toml) a site loses its hub for 9 s at a time, and with it the bytes on their way.
They are charged to the file's slack, so that fewer are exposed to the next cut. Each cut still costs a file one response, so enough
cuts can take a file of a few MB past the bound. No peer ever held those bytes, but the checker has no excuse for them, so this workload is not in `make audit`.

The tests' own limits were reviewed too. `tests/audit` excuses no origin bytes of a file larger than a piece, apart from
a dead holder's copy and a repair. Of a smaller file it excuses responses that broke off as a daemon was ended.
[The lab's checker](../docs/reference/checker.md) is more lenient after kills: in the first round it allowed 2.26 times for a small file that cost 1.72.

This check and its earlier rounds found these, which are all fixed:

| Promise | What happened | Fix |
|---|---|---|
| 3 | The only holder of an unfinished file tried its pull again on a full disk, was refused, and stopped offering the file: 1.65 times. | It goes on offering what it has. |
| Eviction | Such a pull also evicted unfinished shards of its own release, and failed anyway: up to 1.98 times a shard. | Nothing is evicted for a pull that has failed. |
| 3 | A fetcher that was cut off for 3 s hung up on small files whose bytes were still on their way: up to 1.81 times. | It waits longer for a small file, and also just after a cut. |
| 1 | A partial file was truncated by name, in the midst of the node's own write. It grew back with a hole and was delivered with exit 0, in 8 tries of 16. | Watch the size, and hash a file with holes again. |
| Speed | Nodes on slow links took in up to 1.9 times what they needed. The lab's checker took that for a breach of promise 4, but it was the same without a restart. | A node with a choked link asks fewer neighbours, and once. Some excess remained. |
| 1 | A partial file was edited and its modification time put back. It was delivered, with exit 0. | Watch the change time. |
| 3 | In a simulated site of two, a node woke from a freeze after the other had fetched and gone down, and fetched the same: 1.50 and 1.74 times. | It [distrusts what it knew](a-majority-knows-the-term.md) before the freeze. |
| Speed | A coordinator that went deaf for 0.7 s in every four paused its own download for longer and longer: up to 73 s for a pull of 55. | It [stops pausing](a-choked-coordinator.md#clearing-the-link) when that does not help. |
| Restart | Damage turned the version in a `format` file from 1 to 9, and the daemon refused to start. | The file [gives its version three times](../docs/reference/storage.md#format-version-5). |
| 3 | With the only holder paused, each restart of the others fetched 4% more: 1.37 times after four. | Coordinators that know no accounts all use the same 4%. |
| 3 | A fetcher woke from a pause and hung up on bytes that were in its socket: 2.55 times a small file. | The watchdog expires in two steps. |
| 3 | A fetcher that was cut off for 3 s did the same: 1.92 times. | It keeps a small file's response while its peers are silent too. |
| 3 | A node went on fetching after it had said goodbye: 2.0 times a `config.json`. | It stops first. |
| 3 | Over 24 kills and 24 pauses, a file of 3 MiB cost up to 1.40 times. | Room is kept for the pieces that fetchers have begun. |
| 3 | A repair began again whenever its node was lost: 2.49 times. | Another node resumes it: 1.79 times. |
| Repair | A flipped bit in a file of one piece cost 3.0 times. | A small file keeps the second reading. |
| Sites | The origin sent 16 KiB and stalled, over and over. Pulls timed out at 90 s, though another site had the file. | An origin that crawls lets other sites supply. |

### Where a fault costs far more than two seconds

Measured in an earlier round, on `65ad781`, longest first.

| Fault | Cost |
|---|---|
| The only holder is silent | Until it answers, or `--dead-after`: 60 s |
| A site's packets to the hub vanish, and it asks for a new release that another site has | It was up to 43 s for a release of a second, on separate machines. The site [now remembers](a-hub-out-of-reach.md): on one machine, 6 s for the first release and about 1 s or less for later ones. |
| The hub takes 4 s over every request | 33 s for a release of 4 s |
| The only holder's link is slow | 30 s, since the bound rules out the origin |
| The origin crawls, sending 16 KiB and stalling each time, while another site has the file | 24 s for a release of 4 s. With no other site it crawls on, and the pull now says so. |
| The coordinator dies as a release lands, and a fetcher freezes for 15 s | 15 to 23 s for a release of 8 s |
| Coordinator and successor are struck every 2 s | 22 to 23 s for a release of 8 s |
| Fetchers are struck again and again | 13 to 22 s for a release of 8 s |
| The only holder, or most of the site, is killed | `--restart-grace`: 10 s |
| Two of three `--join` nodes die just after the first boot | Until they return: 8 s here |
| The hub is dead, and peers have everything | 3 s; 6 s if it hangs, and 10 s if it answers 429 |
| The hub ignores `Range`, and a fetcher freezes | 3 to 5 s. If files have been begun, the site may wait 30 s for ranges to return, once for the release. |
| A flipped bit, with no sealed copy anywhere | Up to the time of another download |

[The simulation](#what-it-still-finds) shows more waits of up to `--dead-after`.

## On separate machines

[separate-machines.md](separate-machines.md) has the results. Its check of every promise was of `0bad69e`, its
runs of power loss of `bd5351c`, those of 50 nodes of `b845f7f`, and those of 100 of `2a0905f`. A run on 600 virtual machines
was prepared twice but not made: the machines could not be started, nor could 250.

### The files over the bound

The judge excuses no origin bytes, so it objected to each of these. The hub's log shows who took each piece, and when.
[Promise 3](../docs/reference/promises.md#3-origin-bytes-stay-within-13-times-each-file) names all four causes.

| Run | Files | Cost | Why no live peer held a good piece |
|---|---|---|---|
| `power` | 4, of 1 and 3 MB | 1.79 to 2.0 | The whole site lost power about a second after the pieces came. None had been reported as `held`. |
| `splits` | 4, of 1 MB | 1.52 to 1.79 | Their fetcher was cut off within a second of getting them. The majority waited out `--dead-after`, and then fetched what it lacked. |
| `disks` | 5, of 700 bytes to 300 MB | 1.40 to 2.0 | Their fetcher's disk was wiped or restored before another machine had them. Leaving out what that disk lost, none cost over 1.06. |
| `no-hub` | 1, of 300 MB | 1.46 | A bit flipped at 45% of the file, and no site had a sealed copy yet. One node read it again up to that piece. |

The judge made one other objection, to the same repair. By its kernel's count that node took 671 MB, and had lacked 525.
The hub's log and the daemon's count of waste both give 139 MB for the second reading, which the judge does not allow for. The rest is 1.4%.

### What earlier rounds found

All three faults were on full disks, and the workloads that showed them now pass.

| Commit | What happened | Then | Now |
|---|---|---|---|
| `f8471f6` | Promise 3 broke. A node whose pull failed a second time for want of room stopped offering its unfinished file. | 1.67 times a shard | 1.02 |
| `223bb3c` | Such a pull also evicted unfinished shards of its own release. | 1.94 times a shard | 1.02 |
| `96fd828` | A retry [asked peers for pieces that it had no room for](a-file-with-no-room.md#room-for-a-wish). | 1.27 times what the daemon stored, by the kernel's count | At most 1.02, on 12 filled disks |

### What the faults cost

- **A site without the hub** took 9.2 s over its first small release, and 1.3 to 6.2 s over the seven others. The sites that had the hub took 0.4 to 4.0 s.
- **A choked coordinator** at 1 Mbit/s was replaced within 3 s, and its site lost 0 to 4 s of its origin link's time. At 4 Mbit/s it was out of office for
  a few seconds at most, and its site lost 11 and 17 s of the 70. Small releases took the other machines up to 12 s.
  It varies: on `96fd828` one took 61 s, waiting for a piece that only the choked node might hold, and on `223bb3c` a coordinator at 1 Mbit/s stayed for 34 s.

## In the simulation

### Can it fail?

Each of these changes to the core was tried against seeds 0 to 1,999, all of which pass without it.
The counts are from an earlier commit, with a more lenient check of the bound.

| Change | Schedules that fail | By |
|---|---|---|
| No limit on slack | 70 | the origin bound |
| No majority rule | 94 | the origin bound |
| Leases do not wait for the successors | 8 | the origin bound |
| A successor ignores its copy of the accounts | 6 | the origin bound |
| Nobody is ever given up as dead | 85 | unfinished pulls |
| No coordinator ever yields | 813 | no agreement, but for one |
| A coordinator never doubts its copy | 0 | caught only by the seeds kept from earlier bugs |
| Starved nodes get no introductions | 0 | caught by `TestAnIslandIsIntroducedToTheHolder`, in package coordinator |

The rules for [stored files](../docs/reference/protocol.md#stored-files) were tried in the same way, against seeds 1 to 2,000 of `--stored`. Each change also
fails a written scenario in `stored_test.go`.

| Change | Schedules that fail |
|---|---|
| A silent holder in the index is ignored | 82 |
| A successor ignores its list of the site's files while members have yet to report | 73 |
| Leases do not wait for present members' answers | 111 |
| A member's files are forgotten when it restarts | 33 |
| A silent member with an unfinished inventory is ignored | 9 |
| Every member counts as covered | 12 |
| A successor is not told who is not covered | 0 |

### What it still finds

On 5 January 2027, on commit `0bad69e`, none of 40,000 schedules from seed 7,859,700,000 failed. With `--amnesia`, 15 of 10,000 from seed
7,859,750,000 broke the origin bound, at up to 2.0 times. In each, every seed was wiped and a cut or a freeze struck just after they started, as in the first row below. The same 15 fail
on `96fd828`, before [the last four fixes](four-rare-breaches.md). Other searches since those fixes found 3 breaches in 80,000 schedules, and 11 in 20,000
with `--amnesia`, where there were once 213 in 10,000. Before them it was 13 in 436,000, so searches of this size cannot show a change. Nothing else failed.
These kinds are not fixed:

| Schedule | Cost | Seed |
|---|---|---|
| A seed with an empty disk founds a second site, because the others become unreachable just after it starts, before any has reached it. The check excuses this only if they were so already. [No design can tell it from a first boot](finding-a-forgetful-seed.md). | Up to 2.0 | 517407, 1813432271; with `--amnesia`, 147 and 6957 |
| Every seed is wiped, and their founder dies in its first tenth of a second. Its successor does not wait to be found. | 2.0 | With `--amnesia`, 3600 |
| Nodes that have never heard of each other form two sites, while every seed is away. With no address in common that answers, only a central record could join them. | Up to 2.6 | 44095548 |
| A node that was given up wakes while the only seed is away, and the rest have since followed a wiped node that never knew it. | 2.0 | 3200005066 |
| At a first boot, a seed founds the site while the others refuse connections. They start behind a cut, and found another. | 2.1, of which 0.7 is excused | 3200006711 |
| A bit flips in a file of one piece, and its only holder is wiped or loses power after its audit has dropped that piece. No peer ever held it right, but the check has no excuse for it. | 3.0 to 3.6, of which 1 to 2 is excused | 44039118, 659202563 |
| An auditor repairs the file behind a cut, and loses power just after the cut heals, before it has been heard. The site gives it up and audits again, but the check counts it as alive. | 2.1, of which 0.6 is excused | With `--pairs`, 932 |
| A file's only holder says goodbye and restarts while every other node is frozen. They wake to the goodbye, and fetch the file before they hear that it is back. | 2.0 | With `--stored`, 5723 and 15416 |
| Every disk of the site is wiped, and with them all record of the slack. | Slack twice | 413618, 3200029681 |

A seed means the same only while the core's decisions do, so some of these pass by now, by chance.

Some waits are long and within the rules. A file too small to have slack waits for `--dead-after` if its
fetcher falls silent with it. So does a whole release, if the coordinator and all three successors are
cut off together, or if a seed is silent at a site's first boot. So does a repair, if a silent node may have
the file right.
