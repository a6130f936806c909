# What the speed work left open

Trees, drafts, quick deltas, streams and packs were built side by side, and most of their targets are not met yet. Their own entries have the figures. This one lists, for each, what was never tried and what to do next, in order.

## Not under the recorded check

The audit and the random trials have no workload with drafts (files of 4 MiB or more), shares (parts of 64 MiB or more), streams, aliases, or packs of hundreds of files.
The simulation never draws a file without an origin, which is how a crash of the coordinator got past it.

## Broadcast

1. 3,000 real daemons take 1.24 to 1.38 times the floor at the median. [The fourth table](where-the-time-goes.md#the-fourth-table-b7b3db12-and-d780c6ca-in-turn) says what stands in the way.
2. Without a plan, a rack never takes a release from outside while its own holder has it, however busy that is: over 64 s on a floor of 21. It should stop counting on that holder once it falls behind the other racks.
3. With several slow uplinks a plan is up to 27% slower than the mesh ([the edge of a plan](the-edge-of-a-plan.md)). After such a plan had ended, the other racks once ran a quarter slower than a pure mesh, perhaps behind an exporter that was not needed.
4. In one simulated run, in which coordinators behind thin links resigned three times, an exporter idled for seconds at a time. That was not traced. With 550 files, ranking the lots at every request cost a holder about 40% more processor time.
5. A coordinator of 400 on a link of 1.2 MB/s gets nothing itself until it steps down, 40 s or more into the release. That was so before the trees too.

## Steps

1. On one machine a step is bound by the processor: about 12 s for each GiB over three daemons, where four copies allow 5. The receiver's hash, write and read-back are the floor.
2. Keep bases open and mapped (7% of the processor). Run two hash chains on one goroutine (0.44 against 0.70 s for each GiB). Read the publisher's copy back through a mapping.
3. After a release that the ports limited, most members are deprioritised as fetchers, and two take all the leases of the next.
4. Drafts do not cross sites. There are no kernels for arm64. A base on a slow disk was never tried.

## Streams

1. No GPU has run `load_into`. `tests/streams/speed.py --device cuda` is ready.
2. Files that are keyed by their address always go through the store. A cold load fetches every shard whole, whatever is selected.
3. Readers with different sets of experts take 2.9 times the floor in the simulation. Form rows by wanted set, and let a slow relay give up its seat.
4. A mount would use `files.File.ReadAt` and `Expect`. The helpers' cache should become part of the window.

## Tensors and engines

1. From a trainer's tensors to a worker's, the publish is 1.1 s of 1.3. Let the daemon send from the snapshot. Registering the snapshot with CUDA cut the pause from 0.145 to 0.040 s in one trial.
2. No engine has run as a server, on a GPU, on several ranks or with quantized weights. Their test needs `ENGINES_PYTHON`, and CI skips it.
3. `run --stream` fetches nothing until the engine asks, so an engine's imports do not overlap a cold download.
4. No command shows which step each follower has. No Python test covers `HuggingFaceStorageWriter` with `--part` since the example changed.

## The data path

1. On XFS, with `--copy`, and to another disk, a release is read twice: by the node's read-back, and by the check of the copy. The first could be skipped when the caller checks its own copy. That changes a promise.
2. Reading a stripe back as soon as that stripe is synced would save up to 0.7 s of 3.9 for one file on ext4. That changes a promise too.
3. The ramp costs 0.2 s of a pull of 1 s. A relay writes one large file on ext4 under the inode's lock.
4. [Several disks](several-disks.md).

## Packs

1. A million files pull in 91 s, on 18 overloaded cores. `add` takes 462 s and 7 GiB, a restart after a kill 130 s, and `status` runs past its limit of 3 s.
2. Packs share one connection with 16 requests, and both ends wait. The listing costs a serial second for 100,000 files.
3. `add`, `verify`, `rm` and private marks still go file by file. One mark for a pack would halve `add`.

## Faults and scale

1. A lasting machine that goes silent while it fetches small files still costs 60 s.
2. Losing four fifths of a site with its coordinator leaves the origin link idle for 16.8 s, against a target of 12. A lost new coordinator is noticed only after 6 s.
3. From 125 holders, 5 TB take 8.2 s on a floor of 3.2, with a median of 4.0. My guess is that a starved member asks for peers only in its next report.
4. 10,000 real daemons, and a real release of 1 TB, have not been run.
5. `kettle-lab sim replay 7320328 --spot --stored --racks --head 4` takes 2.0 copies, and 53a59376 did not. A coordinator that hears nobody wins a tie of one vote in two, and writes off every spot machine.
   The promise exempts a split that cuts off a spot machine, but the simulation's judge does not. The trials draw no spot machines.
