# Hashing a file twice in the time of once

4 January 2027

A file's manifest needs two SHA-256 passes over every byte: the tree, and the plain digest that is its name. The
target for `kettle hash` was one read, at most 1.15 times the time of a plain SHA-256, and under 128 MiB.

`BenchmarkCachedFile` in `internal/manifest/scan` runs both designs on a cached file of 1 GiB. These are medians of three, on a
shared 32-core machine with the SHA and AVX-512 instructions:

| | 1 core | 2 cores | 4 cores | 32 cores |
|---|---|---|---|---|
| plain SHA-256 | 0.89 s | 0.89 s | 0.90 s | 0.92 s |
| one goroutine feeds both hashes | 1.27 s | 1.27 s | 1.25 s | 1.26 s |
| pipeline | 1.27 s | 0.77 s | 0.85 s | 0.86 s |
| pipeline, as a release | 0.53 s | 0.30 s | 0.15 s | 0.05 s |

One goroutine misses the target, at about 1.4. It remains as `manifest.Hasher`, for streams and as the reference in
tests.

In the pipeline, workers read chunks of 256 KiB and hash their subtrees, and a collector takes the chunks in order
and runs the plain digest. That beats the plain pass, which also has to do its own reading. On one core there is
nothing to overlap, and the target is missed. Two cores did better than 32; we did not find out why. A release holds no
plain digests, so it scales with the cores. The real command took 1.75 s for 2 GiB, where `openssl dgst -sha256` took
1.94 s.

Whole pieces would have been the natural unit of work, but at 16 MiB each, eight of them fill the memory budget. A
chunk of the shortest piece length is a subtree of any piece, and 128 of them are 32 MiB.

We took that window for the whole memory bill, and were wrong. Go lets the heap double between collections, buffers
included, and a folder of 100,000 small files and one of 20 GiB peaked at 147 MiB. With the collector's target at 25%
it peaks at 93 MiB, and the large file alone at 48 MiB. Memory still grows with the number of files, and
we measured no larger folder.

## Files that change

Size and modification time are not enough, since a writer can put the time back, so the change time is compared too.
Checking each file as it is finished is not enough either: the first shard may be replaced while the last is read. A
folder is therefore walked again at the end. A write that leaves both times alone, as one through a memory mapping
can, goes unseen.
