# Files that have only a Xet hash

8 January 2027

## The problem

A repository in Xet's second format lists a large file with `xetHash` and no SHA-256. Kettle took its `oid`, which names a pointer, for the content's git hash. It downloaded the file twice and exited 8.

| Option | Verdict |
|---|---|
| Refuse the repository | Tried earlier. It broke pulls of its small files. |
| Treat the hash as an ETag | No flipped bit would be noticed. |
| A new kind of source key, verified when the file is sealed | Chosen. Repair, sharing and the rules for private files apply unchanged. |

The hash is written from the specification, on `zeebo/blake3`. Its pages do not say how the tree groups its nodes; 48 vectors from `hf_xet` 1.9.0 confirm that.

## One file has two hashes

I assumed that a file has one Xet hash. [The earlier work](xet.md) had seen the JavaScript uploader cut chunks of 8,128 bytes, under the stated least, and version 0.2.0 still does:
56 of 680 chunks in 40 MiB of random bytes. So nearly every large file that it uploads has another hash than Python would give. A file that fails the specified cut is hashed again
with that one, checked by seven vectors from that library. Either tree covers every byte, so accepting both weakens nothing. The real hub was not tried.

## Speed

Whether a chunk may end at a byte depends on the last 64 bytes only. So eight goroutines scan a batch, the cuts are chosen from their bitmap, and the chunks are hashed in parallel.

One machine, a loopback origin, tmpfs, 8 cores of a host at a load of 80, three runs:

| Listed with | 1 MiB | 3 GiB | The daemon's CPU for 3 GiB |
|---|---|---|---|
| SHA-256 | 0.06 0.06 0.11 s | 4.2 4.0 4.5 s | 10 s |
| Xet hash | 0.06 0.08 0.09 s | 7.3 7.1 8.9 s | 18 s |

`hf_xet` alone took 3.5 s to hash that file there. The pass comes after a file's last piece, so in a release of many shards only the last ones delay the pull.

The scan is over half of the hash's time. Taking four bytes at a time (717ea760) gave 886 to 947 MB/s on one core, against 513 to 960 in five alternating runs on a busy host. The best runs were equal, so it was removed.

Not tried: passing chunk boundaries along with pieces, as SHA-256's midstates are, so that the hash could be made as they arrive.
