# Deltas at memory speed

2027-01-10

## The problem

A step with 2% changed crossed loopback at 93 to 97% of its size. The sender was right to skip the delta, which cost 1.0 CPU s/GiB to make and 0.3 to apply.
It guessed the type of the values from a sample, walked the words in Go, and wrote two varints for each change.

## The format

| Option | A step, 1.3% changed | A run, 20% | Notes |
|---|---|---|---|
| Varints of gaps and differences of 16-bit words, then Huffman (before `ece3e3e9`) | 0.0088 | 0.081 | Needs the type and alignment |
| A list of places and values, from an AVX-512 prototype | 0.026, by arithmetic | 0.40 | A second format, for 16-bit values only |
| **A mask of changed bytes, and their differences** (*quick*) | 0.020 | 0.196 | The mask is stored in the same way, as its own delta from zeros |
| **The same, then Huffman** (*thorough*) | 0.0088 | 0.082 | |

I expected bytes to code about a tenth worse than words, and meant to keep the old format for thin links. They lose at most 2%, since Huffman learns which bytes of a value change.
So the old format is gone. One pair of kernels serves every level of the mask, every type and every alignment. A quick delta also leaves 0.66 of a fine-tune and 0.55 of an FP32 step.

## The kernels

Microseconds to pack and unpack 256 KiB, from the cache, on one core of a Zen 5 whose other cores were busy. `go test -bench Kernels ./internal/codec`.

| Changed | Go | AVX2 | AVX-512 |
|---|---|---|---|
| 1.3% | 93 | 21 | 17 |
| 20% | 174 | 50 | 18 |
| 94% | 489 | 77 | 19 |

My first AVX2 version (`ece3e3e9`) only compared, and left the rest to Go. On a machine without AVX-512, the Go loops then took 12% of all CPU, in mispredicted branches.
Visiting only the groups of eight bytes that have a change, with a table of shuffles, halved that. arm64 uses the Go code, and was not measured.

## Coding once

A node keeps the deltas that it makes. It also keeps those that it receives, once their piece has matched its hash with no byte from another transfer. A recalled frame needs no read at all.
It goes only to a link that has chosen the same base for that file, or a delta made for one machine with an old base would spread to all.
Frames with no base are not kept. They are large, and one made from rotten bytes would get the node banned.

## Results

One holder on loopback and tmpfs, with all ends on 32 cores that have AVX2 only. Three runs of `53a59376` and `6cd6e32a` in turn, with fresh bytes, all checked. The later build has other changes to the data path too.

| Step | Seconds before | After | Share that crossed, before | After | Holder's CPU s/GiB, before | After |
|---|---|---|---|---|---|---|
| 2 GiB to three, 0.4% changed | 1.14–1.19 | 0.93–1.04 | 0.87–0.96 | 0.007–0.029 | 2.2–3.4 | 1.3–1.5 |
| 2% | 1.09–1.16 | 0.90–1.02 | 0.92–0.97 | 0.029–0.046 | 1.8–3.1 | 1.4–1.7 |
| 13% | 1.10–1.19 | 1.06–1.20 | 0.97 | 0.14–0.25 | 2.0–2.8 | 1.8–2.2 |
| 4 GiB to one, 2%, under a profiler | 0.78–0.83 | 0.87–0.88 | 0.97 | 0.03 | 1.5 | 1.1–1.2 |

So on loopback one receiver waits 7% longer, for a sixth less CPU at both ends together. I did not find out why. The target of 1.2 times curl is missed: it is 1.9 to 2.7.

The cache was not timed by itself. With 24 machines and 20% changed, a trace gave senders 0.3 ns a byte on average, where thorough coding took 1.2 in a benchmark on the same busy machine.

## Why steps varied

`kettle-lab speed --work step` took 0.9 to 3.3 s from run to run, beside a steady 0.5 for curl. I blamed a virtual machine's first touch of its pages, and had the lab touch them first (`6cd6e32a`).
That changed nothing. The slow runs used no more CPU, so they were waiting. A node opens more links to a fast holder only while it has few, and it counted the 40 idle links
that linger for 3 s after the last release. Counting only those with a wanted file took twelve runs from 1.0–4.0 s to 1.0–1.6, on a host that was short of CPU.

## What stands in the way

With both ends on one machine, the processors are the limit, and a delta saves little of them. CPU seconds a GiB, from a profile of 2 GiB on 14 busy cores:

| Sender | | Receiver | |
|---|---|---|---|
| Reading the file and its base | 0.35 | SHA-256 | 0.79 |
| Packing | 0.08 | Writing, with huge pages | 0.32 |
| The base's checksum | 0.06 | Tags, and reading back | 0.32 |
| Sealing and sending | 0.12 | Reading the base | 0.31 |
| Requests, scheduling and the rest | 0.44 | Checksum and unpacking | 0.17 |
| | | Receiving, and the rest | 0.57 |
| All | 1.05 | All | 2.48 |

The receiver's checks and writes alone are 1.4, and curl does no checks. Reading the base in place from a mapping, and keeping it open between frames, might save 0.25 of the 3.5; I built neither.
The gain of a delta is on real links: at 3% of the bytes, a port of 25 Gbit/s is no longer the limit of a step.
