# A head start for a publish

2027-01-08

`add` took up to 4.1 times as long as copying and hashing, `publish` up to 6.9 times, and eight jobs that started together 2.5 times
as long as one. Most of that was waiting.

**The announcement.** An addition waits until the stewards have the roster that names its keeper. They heard at their next heartbeat and
answered in their next report: 0.3 to 0.55 s, whatever the size. A heartbeat can now ask for a report at once.

**One core.** An idle daemon [gives up its cores](few-cores.md), and takes them back when its loop notices the load. Work on the disk does
not wake the loop, so an import ran on one core until a timer did. Such work now asks for the cores as it starts.

**Steps in a row.** A publish hashed its files, compared them with the originals, and only then had them copied. In 20637427, since removed, the second keeper is
chosen first, and fetches each file as cache once it is stored. Nothing depends on that: it is still asked to keep the release, and still
hashes it. A publish that fails leaves only cache behind.

Sending pieces of a file before its hash is known would overlap more, but a receiver could not check them. A release of one
large file therefore gains less than one of shards.

**Jobs that start together** shared a check only from the place that it had reached, and it starts on a gigabyte at once. A check now waits
8 ms for each GiB, up to 25 ms, for the others.

## A head start for workers lost again

In 35560814 the machines that follow a name got the same head start, file by file. [An earlier try](standing-orders.md#fetching-before-the-tag-appears)
had begun only after hashing. These are medians from `tests/loop`, with all daemons on eight threads of a busy machine: seconds until the last worker had
the step, and in brackets until `publish` ended.

| Step | Workers | Upload rate | Before, 134cab5 | Head start for all |
|---|---|---|---|---|
| 64 MiB, 2% changed | 20 | Any | 1.62 to 1.73 (0.55 to 0.59) | 1.65 (1.08 to 1.17) |
| 48 MiB of random bytes | 10 | 10 MiB/s | 11.8 (5.1) | 11.4 (10.4) |

The workers took the publisher's processors and uplink from the keeper, so the trainer waited twice as long and they gained little. I removed it.

## Ratios that one disk cannot reach

A benchmark with both keepers on one disk reads and writes a publish twice, and checks it, so it stays near four times its yardstick.

A second pull on ext4 reads the stored file, writes the copy and reads that back: three passes, to the two of `cp`. So 1.5 is its floor,
unless a check is dropped.

## Where it ended

At 353a9ee3, on 32 idle cores, `add` takes 3.2, 1.05 and 1.15 times its yardstick on tmpfs, ext4 and XFS, and eight jobs 1.25 to 1.7 times one.

`publish` takes 8.4, 4.3 and 9.8, which is no gain, and a step of the training loop is unchanged too. On XFS it had been 3.8 at ff1f8da9, and 8.7 at 71e6852e.

## The keeper's head start lost too

To see whether the head start had made XFS slower, I ran three builds in turn on 16 threads of a busy machine, with two new daemons for each
publish. Every 0.4 s I read each daemon's CPU time and `/proc/PID/io`. Cells are seconds until `publish` ended. XFS is on a loop device, and "apart"
means the publisher on tmpfs and the keeper on XFS.

| Stores | Shards | Head start | None | 134cab5 |
|---|---|---|---|---|
| tmpfs | 16 of 256 MiB | 1.9, 2.5 | 1.9, 2.5 | 2.1, 2.4 |
| XFS, image in memory | The same | 5.7, 6.3, 6.7 | 6.1, 6.2, 5.8 | 6.4, 7.1, 6.0 |
| XFS, image on disk | 16 of 160 MiB | 3.0, 2.7 | 2.8, 3.0 | 3.2, 3.2 |
| Apart | 16 of 256 MiB | 4.6, 4.3 | 4.6, 4.4 | 4.4, 4.5 |
| Apart, four threads each | 64 of 64 MiB | 6.0, 7.5, 7.6 | 6.4, 6.8, 7.6 | 7.7, 7.7, 6.9 |
| Apart, publisher on two threads and 600 MiB/s | 32 of 128 MiB | 12.6, 12.5, 11.5 | 11.9, 12.7, 13.0 | |
| The same | 160 of 24 MiB | 14.0, 14.7 | 14.4, 14.4 | |

**No regression showed.** I had suspected that a cached file was read again when it became kept, or that passes raced over a cold reflink. But all three builds
read and write the same amounts. For 4 GiB on XFS, the publisher reads 8 from the disk, and the keeper writes 4 and reads 4. The 10 s on the idle machine are
still unexplained. Those were single runs, so the next step is to alternate ff1f8da9 and a later build there.

**Where the time goes**, in the fourth row: 1.2 s to store and hash, and 1 s to send. Then both daemons are idle for 1.2 s, presumably while the keeper syncs, and its read-back
takes the last second. Equal shards go through each stage together, so the stages hardly overlap.

**The head start gained nothing**, and I removed it; 20637427 has the code. Up to 32 files are stored at once, so 16 shards all finish at the end. The last
row has five such waves, and should have suited it. Even there the keeper had written under 0.1 GiB after 6.8 s, when the hashing was nearly over. I did not find
out why; the publisher's two threads were busy throughout. So this counts against that code, and the idea may still pay for a terabyte.
The second copy is still made while the originals are compared.

[Drafts](drafts.md) later did better, by sending pieces before their file is hashed.
