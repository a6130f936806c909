# Two hashes for the price of one and a half

4 January 2027

Every byte that a node receives goes through SHA-256 twice: in a 16 KiB leaf of the tree, and in the chain that ends
in the hub's digest. With `crypto/sha256` that costs 1.5 CPU seconds per GiB, against 1.9 for moving the byte between
two processes over TLS ([frames-or-http](frames-or-http.md)). The chain is serial. The leaves are not, and they arrive
16 at a time.

Numbers are CPU seconds per GiB over one 256 KiB chunk in cache, on a shared Intel Xeon (family 6, model 207) with
Go 1.26. Our own rows are medians of five from `go test -bench . ./internal/manifest/sha256x`.

| | Leaves | Leaves and chain |
|---|---|---|
| `crypto/sha256`, which uses the SHA extensions | 0.76 | 1.51 |
| minio/sha256-simd 1.0.1, `Sum256` (three runs) | 0.76 | |
| minio/sha256-simd, AVX-512 server (three runs) | 2.0 to 3.0 | |
| *pair*: SHA extensions, two leaves interleaved | 0.64 | 1.39 |
| *wide*: AVX-512, one leaf in each of 16 lanes | **0.34** | **1.09** |
| *fused*: SHA extensions, leaf and chain share a message schedule | | **1.11** |

The chain alone costs 0.75.

## Why our own assembly

The one Go library that we found with a 16-lane kernel is minio's, last released in February 2023. It offers that
kernel only through a server goroutine fed by channels, and driven by one goroutine per leaf it cost more than the
standard library. So `internal/manifest/sha256x/asm` generates three kernels with avo, in about 300 lines. Each is tested and
fuzzed on its own against `crypto/sha256`, which also does all the work on other CPUs and under the `purego` tag.

## What runs where

Leaves alone take *wide*, then *pair*, then the standard library, as the CPU and the length allow. When the state
before a piece is already known, the store asks for both hashes at once and gets *fused*.

We guessed that *fused* would make the leaves free, since each round instruction of a single stream waits for the one
before. On this CPU it does not: a second stream adds half as much again, and *wide* followed by the plain chain is 2%
cheaper. We use *fused* anyway, without a rule per vendor. It beats *pair* by a fifth where AVX-512 is missing, and it
does not need 16 leaves at a time.

**Nothing here was measured on AMD.** We expect more from *pair* and *fused* there, and Zen 2 and 3 have no AVX-512,
but that is a guess until someone runs the benchmark.

Later, one run on Zen 3 bore it out: the chain alone 0.69, *pair* 0.35, and *fused* 0.69 for both hashes, against 1.43
for the standard library. There the leaves are free.

## What was left

The chain was then two thirds of the cost. [Midstates](midstates.md) have since put it in lanes too.
