# What the work on packs, shares and streams left open

10 January 2027

Independent tests of b7b3db12 found 27 bugs beyond the known ones. Tests of the fixes then made 28 more finds, of which about half were faults that a fix had brought. Nearly every fix of a rule about time or concurrency needed a second round, so those deserve the next tests. [The known issues](../docs/known-issues/README.md) have what is open with a test. These leads have none.

| Lead | What is known |
|---|---|
| Streams may be slower | They were slower than b7b3db12 in 8 of 9 pairs, with about 25% more of the daemon's CPU, on 32 cores with a load of over 100. `update.tensors` and `apply` of column slices take two to four times as long, since they copy. |
| Small files still come twice after some faults | [A failed seal](bugs/a-failed-seal-freed-a-packs-files.md) was one cause. A run with power cuts once fetched 25 files twice, and did not repeat. |
| The simulation | It moves no queue within a call, and draws no shares, streams or aliases. |
| Loosened tests | Those of weak uplinks and of late runs still have the limits that protocol 5 gave them. |
| Packed pulls behind a paused member | They wait 63 s, as other files do, if the fetching coordinator restarts meanwhile. It was 5 s. |
| A share that mixes ranks | Repair does not rebuild it after the loss of both keepers. Draining a rank's machine does. |
| Spot machines | With the lasting site full, a release stays on spot machines and `status` gives no warning. A spot machine's drain can end on other spot machines while that site is cut off. |
| An alias against `--keep` | A link that works one way, or a cut during a slow commit, can still race them. The alias's previous tag is then spared. |
| Unfinished files | A safetensors writer that rests for seconds can give exit 8 in place of a wait. |
| Engines | No GPU, quantized model or engine on several ranks has been run. |
| Access | S3's proof still accepts a `HEAD`, and so does [the hub's in two cases](bugs/a-mirrors-head-counted-as-access.md). |
| A small release behind a big one | `TestASmallReleaseIsNotStuckBehindABigOne` failed once, at a load of about 200: the small file came after 54 MB of the big one, where 32 MiB are allowed. A stalled node may overrate the link, and get long leases. Not traced. |
| The origin bound with `rm` | Two random runs that removed a release in mid-download were flagged, one of them on b7b3db12. Not traced. |
| A stream's pages | A caller that punches a hole between the check and the write charges the daemon for that write. |

The tests of real daemons ran whole only a few times, so rare failures may remain.
