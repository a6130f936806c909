# Workloads that nobody had tuned for

Racks and mass loss had each been built against one workload of real daemons, and both passed. Before the release, 31 new ones varied their shapes and timing.
Each had 12 to 100 daemons on shaped links, and ran once on four to eight cores that other work also used. So a miss of a second or two says little. They were a search for cliffs.
The limit was 1.1 times the floor plus 3 s, or plus 12 s where a silent loss must be noticed.

## The one bug

Two of three racks vanished in mid-release, and their replacements booted 4 to 10 s later. The worst wait was 92 s, on a floor of 30.

`status` showed a majority from 24 s on, and five of the 20 lost machines still holding up the leases. Machines that vanish together were last heard up to a heartbeat apart. The group went on
at the first tick at which some had been silent for `--restart-grace`. The rest were then the missing of a site with a majority, which waits `--dead-after`.
A site of over 64 already waited 4 s for such machines, since [thousands take that long to go](losing-most-of-ten-thousand.md). We had guessed that a small site needs no such wait.
In the workload that it was built against, the replacements boot so late that all of the missing have probably been outwaited by then.

| Option | Verdict |
|---|---|
| Drop all of the missing at once | Not built. A machine that fell silent a second ago would cost its pieces. |
| Let those that were missing keep the group's shorter wait afterwards | Not built. It needs a new record, and leases would wait for them just as long. |
| **Wait, in a site of any size, for those that will be outwaited within `--restart-grace`** | 43 s. It removes a condition. |

After that, 270 simulated losses drew the size of the site (6 to 80), the share lost, one to three batches, when the replacements came, `--spot`, racks, and whether the machines vanished, were killed or said goodbye.
The worst was 13.1 s over 1.1 times its floor, not counting the time between the batches, and five were over 12 s. The simulation's judge of sides takes each batch for a new split, and stopped 25 runs. Those were repeated without that judge.

## What else missed, and was left

| Workload | Result | Cause |
|---|---|---|
| One warm rack supplies four, and its link is no faster than one port | 1.79 times the floor; 1.75 copies left it | Its eight holders do not tell each other what has left. Simulated: 1.48, where one holder takes 1.29. With a link of three ports, 1.03. |
| A rack that can send only 1 MB/s asks 4 s before the others | 42 s, against a limit of 19 | Not traced. 40 MB left that rack, and the site took 1.09 copies. |
| The coordinator vanishes while it fetches one of 200 files of 1 MB | 81 s on a floor of 25 | Such a file has no slack. |
| The only holder vanishes, with more unsent than the slack covers | 77 s | The origin bound. |
| 17 of 20 restart as the other 3 vanish | 89 s on a floor of 25 | Presumably that nodes which have restarted are no witnesses, so every member must report or be dead. |
| A rack of 16 boots beside a warm one | In time, but 1.15 to 1.52 copies entered, in four runs | Not traced. The count includes retransmissions. The two runs without the search for near neighbours had 1.15 and 1.30. |
| 1,500 files of 40 KB, in racks | A second late; 1.3 to 1.6 copies entered | Not traced. The count includes the messages about each file. |
| 100 daemons and 200 small files | 102 s on a floor of 20 | They filled their four cores. |
| Four cuts of 2 s; one survivor of 12 | 1.4 s and 0.5 s late | |

Two more failed by mistakes in their own definitions.
