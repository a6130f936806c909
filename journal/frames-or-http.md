# Frames or HTTP

4 January 2027

Pieces were going to travel as HTTP/1.1 ranges until something measured better. The rival was length-prefixed frames
on one connection, with requests pipelined. We built both as `experiments/transport` (commit c21ebff, since removed).

It moves 512 MiB from one tmpfs file to another, between two processes on loopback, over mutual TLS 1.3. Reads and
writes are 256 KiB, nothing is hashed, and the copy is compared afterwards. Numbers are CPU seconds per GiB, sender
plus receiver, on a shared Intel Xeon virtual machine. All runs are shown; differences under 0.3 are noise.

| | 4 MiB pieces | 256 KiB pieces |
|---|---|---|
| HTTP/1.1, four connections | 3.13, 3.24, 3.42 | 3.91, 4.34, 4.33 |
| HTTP/1.1, one connection | 2.49, 2.33, 2.38 | 4.29, 4.02, 4.38 |
| **Frames, straight on `crypto/tls`** | **1.85, 1.97, 1.89** | **1.82, 2.04, 2.33** |
| Frames, a buffer under TLS so that each is one write | 1.72, 2.07, 2.13 | |
| The same, with large reads too ("buffered") | 1.94, 2.04, 1.85 | 1.92, 2.07, 2.18 |

Frames win by a fifth with large pieces and by half with small ones, and their cost hardly depends on the size of a
piece. That matters, because small pieces are what lets a small file spread quickly.

Four HTTP connections finished soonest (0.56 s per GiB, against 0.95 for frames on one), but at a price, mostly on the
receiver. We suspect their concurrent writes to one file, and did not confirm it.

## What did not help

We expected the buffer under TLS to be the large gain, since `crypto/tls` makes a system call for each 16 KiB record.
It gained nothing that we could measure. Nor did most other ideas:

| 4 MiB pieces, unless noted | |
|---|---|
| Buffered, sender uses `mmap` instead of `pread` | 2.04, 2.18, 2.02 |
| Buffered, receiver uses `mmap` instead of `pwrite` | 1.96, 2.15, 2.09 |
| Buffered, `fallocate` first | 1.93, 1.86, 2.04 |
| Buffered, 256 KiB pieces, 1 MiB in flight instead of 16 | 1.81, 2.02, 1.86 |
| Frames, socket buffers fixed at 256 KiB | 1.80, 1.82, 1.97 |
| Frames of 64 KiB | 1.83, 1.81, 1.82 |
| Frames, for comparison, in the same batch as the two above | 1.84, 1.87, 1.80 |
| Frames, on a tmpfs with huge pages | 4.10, 4.22, 3.89 |
| Buffered, receiver discards the data | 1.71, 1.50, 1.42 |
| One AES-GCM seal per frame instead of TLS records | 1.60, 1.95, 1.57 |
| The same, sealing straight from `mmap` | 1.62, 1.64, 1.68 |
| No encryption at all | 1.51, 1.51, 1.41 |

All of TLS costs about 0.4, so a record layer of our own could save at most that, which does not pay for owning one.
The kernel was built without kTLS, so that is unmeasured.

The receiver's cost varies with the memory that it is given. Huge pages more than tripled it, and an earlier batch of
unencrypted 1 GiB runs cost 3.3 to 3.9, nearly all on the receiver. Our guess is that the host has to back such memory
on first touch. Compare only runs that are made side by side.
