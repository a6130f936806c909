# Through the page cache, or past it

2027-01-08

## The problem

In a profile of a late machine on ext4, the kernel's side of the store took 1.2 of the receiver's 3.2 CPU seconds a GiB: 0.43 to write, 0.17
to write back, 0.1 to evict and 0.48 to read back. Direct I/O avoids most of that. But the page cache is also what relays read from, and
what a job's first load finds.

Unless noted, the figures are medians of two or three runs on an idle virtual machine of 32 AMD EPYC cores, with one virtio disk and ext4.
CPU is the receiving daemon's, in seconds a GiB. "Load" is a parallel read of the delivered files.

## Everything direct

The first design (2640ef3d, 0ec6b246) had a switch for each part, and 64 MiB of recent chunks for relays. One file of 4 GiB:

| | Pull, s | CPU | Load, s | Peak, MiB |
|---|---|---|---|---|
| 1e4ae05 | 3.10 | 3.97 | 0.19 | 67 |
| Page cache | 2.56 | 2.69 | 0.12 | 94 |
| Page cache, preallocated | 2.23 | 2.65 | 0.13 | 94 |
| The same, writing on another goroutine | 2.43 | 2.60 | 0.17 | 146 |
| Preallocated, and a direct read-back | 2.68 | 2.40 | **1.00** | 94 |
| Direct writes from huge pages | 2.65 | 2.24 | 0.12 | 207 |
| The same, on another goroutine | 2.98 | 2.06 | 0.13 | 196 |
| The same, from ordinary pages | 2.94 | 2.07 | 0.13 | 190 |
| Direct writes on another goroutine, and a direct read-back | 3.09 | 2.04 | **0.97** | 197 |

| Six machines pull 2 GiB at once | Pull, s | CPU | Copies read from each disk |
|---|---|---|---|
| Page cache, preallocated | 6.5 | 4.15 | 1.00 |
| Direct writes, relays from recent chunks | 7.3 | 3.26 | 1.16 |
| Direct writes, relays from the disk | 9.5 | 3.62 | 1.69 |

With pieces of 512 KiB (4 GiB in eight files), direct writes took 3.5 s against 2.4: a link waits for the disk at every piece.

On those figures I removed direct I/O. That was too soon, since one virtio disk with memory to spare is not the target.

## Where it wins

| One file of 4 GiB; ext4 on a loop device over tmpfs | Pull, s | CPU |
|---|---|---|
| Page cache | 3.02 | 3.18 |
| Each piece preallocated (240caa57) | 2.69 | 3.09 |
| Direct writes | 2.39 | 2.50 |

| 12 GiB in four files, with 3.2 GiB of memory available; two runs | Pull, s | CPU | Load, s | Left of a neighbour's cached GiB |
|---|---|---|---|---|
| Page cache | 9.2, 7.1 | 3.51, 3.07 | 3.6, 3.2 | 0, 0 |
| Direct writes and read-back | 8.2, 8.4 | 2.22, 2.25 | 3.4, 3.2 | 0.4, 1.0 |

With all the memory free, the direct pull took 9.0 s in one run, so it loses nothing to the shortage. The memory was taken up by files on
tmpfs. No memory cgroup and no NVMe array was at hand.

## The choice

Bytes pass the page cache only if nobody would read them from it.

- **A piece of 4 MiB or more is written directly, unless the file was read in the last five seconds.** So a late machine saves the CPU, and
  a machine that relays has the page cache. That needs no cache of Kettle's own, which cost 100 MiB and still missed.
- **The read-back is direct if the release is larger than the memory available**, or than the container's limit. The first load is then cold either way.
- Writes stay on the link's goroutine.

Such a file is preallocated whole, since direct writes run side by side only in blocks that it has. The free space then falls at once, so
admissions wait while a file is allocated; otherwise they would count it twice. The first design did, and refused 4 GiB on a disk of 5.

## The result

A late machine pulls 2.1 GiB from one holder on tmpfs. Both ends share eight cores of a busy machine, and XFS is on a loop device. CPU
is for both ends and the command. The second of each pair is 315b33b9, which also has the new frames, hashes and delivery; the first is 1e4ae05.

| | Pull, s | CPU | Ratio of CPU | Peak, MiB |
|---|---|---|---|---|
| tmpfs, 16 shards | 1.56, 1.02 | 4.41, 3.17 | 0.72 | 74 |
| ext4, 16 shards | 1.56, 1.21 | 3.75, 2.80 | 0.75 | 78 |
| XFS, 16 shards | 1.85, 1.59 | 4.02, 2.84 | 0.71 | 76 |
| tmpfs, one file | 3.55, 1.33 | 4.39, 2.86 | 0.65 | 71 |
| ext4, one file | 1.68, 1.36 | 3.23, 2.55 | 0.79 | 103 |
| XFS, one file | 3.86, 1.54 | 4.25, 2.75 | 0.65 | 107 |
| ext4, one file, two machines at once | 3.77, 2.97 | 3.83, 3.20 | 0.84 | 105 |

The target of 0.6 is missed. The sender is where it was, at 0.7 to 0.8, and on XFS the command spends 0.56. The run with too little
memory was not repeated on the final design.

## Huge pages

Sixteen threads of bare direct I/O, 1 MiB at a time, on a busy machine of the same kind: 2.0 GB/s to write and 1.7 to read from ordinary pages,
and 6.0 and 5.5 from huge ones. The disk takes 254 segments a request. In the whole pulls above they made no difference to writes,
which something else limited. They are kept for the read-back and for faster disks.

Giving files on tmpfs huge pages, by `MADV_COLLAPSE`, cut a bare read from 0.5 to 0.2 CPU seconds a GiB, but raised the write from 0.8 to between
0.9 and 2.9. It was not built into Kettle.
