# Tags for the read-back

2027-01-08

## The problem

Every delivery reads its file back from the disk, because decay and a write through a mapping move no timestamp. That read was
checked by SHA-256, so a job on a stored release cost 1.2 CPU seconds a GiB. Eight jobs that started together read it 2.4 to 3 times,
and the endpoint read each piece twice. The read has to stay. But it need only show that these are the bytes that SHA-256 once accepted.

## Options

| Question | Option | Verdict |
|---|---|---|
| Which sum | CRC-32C, xxh3 | Two to five times as fast as GMAC, but a writer can fit a change to them. |
| | **GMAC** | 7 GB/s on a busy core with Go's own code. The leaves of SHA-256 run at 4.8 with AVX-512, and 2.9 without. |
| Binding to the piece | Its hash as the nonce | A piece from the origin has no hash until its last byte, when its buffers are gone. |
| | A mask that is the GMAC of its hash | Forgeable without the key: GHASH is linear, so a change of the hash can be cancelled in the data's last 32 bytes. |
| | **A mask that is the HMAC of its hash** | One HMAC a piece. No two stored tags share both nonce and mask. |
| How many | One a piece, in the claim's slot | The endpoint would need 16 MiB for each client, or two reads. |
| | **One for every 256 KiB** | 64 MB a terabyte, so they stay on the disk. |
| Where | A file of their own | One more inode, descriptor, unlink and kind of leftover. |
| | **After the ledger's slots** | None of those. An older ledger is simply short, so nothing has to be converted. |

Only the chosen ones were built.

Tags alone were not enough to open a sealed file. A piece with a wrong tag is hashed against its claim, so an edit of the data with a
ledger to match would pass, where hashing the whole file caught it. Hence the voucher, an HMAC of the key, the sum and the root.
It also spares an S3 object a second MD5 at each delivery.

## Sharing a check

A request may rely only on reads that began after it. Waiting a while for others would delay every lone job, and starting over could
starve the first. So the time of the last read is kept for each stripe of 16 MiB, which is evicted just before it is read. A later request
needs only the stripes that it missed. They are read before anybody is served, because the first job's hard link moves the
change time, and that would cost the rest a whole check.

| Reads of 2 GiB for eight `kettle path` at once | 16 shards | One file |
|---|---|---|
| 1e4ae05 | 2.44 | 3.00 |
| With stripes | 1.25 | 1.08 |

## Each step

2 GiB in 16 shards on ext4, on an idle virtual machine of 32 AMD EPYC cores; medians of three. CPU is the receiving daemon's, in seconds a GiB.

| | Pull, s | Its CPU | `path`, s | Its CPU | Peak, MiB |
|---|---|---|---|---|---|
| Before (de579040) | 1.75 | 4.40 | 0.62 | 1.22 | 200 |
| Tags and stripes (88e78aa3) | 1.65 | 4.19 | 0.60 | 0.72 | 78 |
| A lock for each piece, and no `fstat` (91626a01) | 1.77 | 3.92 | 0.59 | 0.74 | 83 |

The disk sets the times. I expected tags to save a pull 0.6, as they did in a prototype on a Xeon. Here the leaves are so quick that making a
tag and checking it cost about as much as one hash. They pay at every later check, and on processors without AVX-512.

The two `fstat`s around each chunk noticed another writer before the seal. Now [the seal](other-writers.md) and the read-back do. The
price is that such a repair may need a copy.

## The first read on tmpfs

It moves each page between the kernel's lists, under one lock. For 1 GiB, on a busy machine:

| Threads | Reading: CPU s, and ms | Mapping (7f9296fe) |
|---|---|---|
| 4 | 0.38, 98 | 0.33, 103 |
| 16 | 0.72, 71 | 0.40, 96 |
| 32 | 0.91, 83 | 0.49, 153 |

A mapping also counts as the daemon's memory. So six goroutines read new data there, and nothing is mapped.

## Small files

A file of one piece has no tags. Its seal took four syncs and six unlinks of names that could not exist, and a second delivery five syncs.
Now they take three, of which the directory's is shared, and none. In `BenchmarkSmallFiles` on a busy machine, one run each, a file went from
1,170 to 770 µs, and its second delivery from 237 to 85. A whole pull of 5,000 files showed no gain (5.2 s before and 6.8 s after, one
run each, in that order). That ext4 has no journal, and then searches the inodes that were lately deleted for each new one, which was an eighth of a profile.
On XFS, 20,000 files of 4 KiB took 27 s at 315b33b9 and 42 s at 1e4ae05, in one run each on four busy cores. The daemon's CPU stayed at
1.7 ms a file, so that gain may well be the command's.
