# A head start for a publish

2027-01-08

`add` took up to 4.1 times as long as copying and hashing, `publish` up to 6.9 times, and eight jobs that started together 2.5 times
as long as one. Most of that was waiting.

**The announcement.** An addition waits until the stewards have the roster that names its keeper. They heard at their next heartbeat and
answered in their next report: 0.3 to 0.55 s, whatever the size. A heartbeat can now ask for a report at once.

**One core.** An idle daemon [gives up its cores](few-cores.md), and takes them back when its loop notices the load. Work on the disk does
not wake the loop, so an import ran on one core until a timer did. Such work now asks for the cores as it starts.

**Steps in a row.** A publish hashed its files, compared them with the originals, and only then had them copied. Now the second keeper is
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

`publish` takes 8.4, 4.3 and 9.8, which is no gain, and a step of the training loop is unchanged too. The keeper's head start can
only pay with two disks, and has not been timed on any. If it does not, it should go. The figure for XFS is unexplained: on another machine this
build and 134cab5 both took about 5.5 s there, and not 10.
