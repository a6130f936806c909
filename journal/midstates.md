# The serial hash in 16 lanes

8 January 2027

Every received byte is hashed twice, in a leaf and in the chain that ends in the origin's digest. The chain is serial, so it could not use
the 16-lane [kernel](hash-kernels.md), and hashing was the receiver's largest cost.

A sender now adds *midstates* to a piece: SHA-256's state after each sixteenth of each chunk. The receiver starts a lane from each, and checks
that every lane ends where the next began. If one does not, it hashes the chunk again without them. The piece is accepted or refused on
its hash alone, so nobody needs to be blamed, and the store can keep midstates with no checksum. Identifiers are unchanged.

The plan was a state for every 64 KiB. But a shard of 512 MiB has pieces of 512 KiB, which would fill only eight lanes. So a chunk is the
piece, or a MiB of it. That adds 0.2% to the smallest pieces and 0.05% to files over 512 MiB. Between sites none are sent: a delta may be 2% of a piece.

## The roofline

This is an AMD Zen 5 at 3.46 GHz. Loops of single instructions gave:

- `SHA256RNDS2` takes four cycles, and one can start every two. A block needs 32. So one hash costs at least 0.62 CPU seconds a GiB, and
  so do two at once. **One file's chain cannot pass 1.7 GB/s without midstates.**
- Four 512-bit additions or logic operations start each cycle, or two rotations, and an addition takes two cycles. Sixteen blocks need about 1,700
  operations for one hash and 2,720 for both, which is 0.13 and 0.21.

CPU seconds a GiB over one MiB in cache, near the best of 400 runs. The machine was busy. The median for both hashes in 16 lanes was often 0.43,
probably when the core's other thread was in use.

| | Before | Now | Roofline |
|---|---|---|---|
| Both hashes, AVX-512 | 0.78 | **0.30** | 0.21 |
| Both, SHA extensions only | 0.78 | **0.63** | 0.62 |
| Both, no midstates | 0.78 | 0.75 | 0.62 |
| Leaves, AVX-512 | 0.24 | 0.24 | 0.13 |
| Leaves, SHA extensions only | 0.42 | **0.33** | 0.31 |
| Both, standard library | 1.32 | | |

I expected no gain without AVX-512, since two states already fill the SHA unit on paper. They leave it no slack, though, and four do. On an idle
Zen 3, which has no AVX-512, a late machine took 3.2 CPU seconds a GiB when the holder sent no midstates, and 2.7 with them.

arm64 had no kernels, and made two passes. It now has the same three as amd64 without AVX-512. They pass the tests under QEMU, and
**have not been timed**.

## What did not help

- Three orders of the instructions in a round were within 0.01 of each other for both hashes (9e439593). A prefetch seemed to help, and stayed.
- Chains of 16 different files in lanes, for `add`, were not built. Each file would run at 0.2 GB/s, so that wins only with about eight large files for each core.

## Tags

With the hashes cheaper, GMAC became the largest cost: once when a byte is written, and once when it is read back. Go multiplies 128 bits at a time.
HighwayHash was hardly faster, at 0.14 against 0.17 in one run. `storage/gmac` computes the same tags 256 bits at a time, at 19.5 GB/s against 8.2. Alone,
that took the late machine from 3.2 to 2.7 CPU seconds a GiB, and from 1.81 to 1.55 s. A 512-bit kernel might save 0.05 more, and was not built.

## One cold file

The first machines to get a file have no midstates, and read pieces back to walk the chain. On tmpfs that read costs nearly as much as the hash.
Seconds for 4 GiB from a local origin, where the chain alone needs 2.65, on a busy machine:

| | |
|---|---|
| Read, then hash | 5.06, 4.85 |
| Another core reads ahead within a piece (a028bef7) | 4.47, 4.14; later 4.21, 4.17 |
| **It reads ahead across pieces** | 3.85, 3.73 |
| And three times as far | 3.70, 3.81 |

I suspected the loose timers of delaying the reader. Tight ones changed nothing.
