# Xet from the hub

2027-01-05

A healthy release is within 1% of one copy through the origin link, so a single site can only get faster by moving fewer
bytes. The hub's Xet service stores files as compressed chunks, which files share. All numbers here are from the lab's
hub and its synthetic BF16 weights. The real service has not been tried, which is why `--xet` is off by default.

## A cheaper way to read a range, and nothing more

Leases, pieces and claims are as they were. A fetcher asks for the terms of its lease's range, and the coordinator
learns only `Return.Saved`, as it does for coded pieces between sites. So there is no new message or field.

A download is of whole chunks, of about 64 KiB, so each lease pays for part of a chunk at both ends. On a lease of one
256 KiB piece that is more than compression saves, and on content that does not compress it would eat the slack. The
answer gives each download's length, so a term is fetched as a plain range unless its download is at least 32 KiB
shorter. Xet then never costs more than plain ranges, and random bytes cost exactly 1.000.

## Finding what is already here

| Option | Verdict |
|---|---|
| Keep each file's terms on disk when it is fetched | Only the fetchers would have them, and only for their leases. |
| Compare samples of tensors, without Xet | It misses sparse changes, and a wrong guess fails the whole site's seal. |
| Ask the hub for the old file's terms | Chosen. It needs no new state, works for files that came from peers, and has the hub check the caller's access. |

Only the last was built. Equal xorb and index mean equal bytes, but the hub does not say where in a term a chunk starts, so
the node cuts its old file again, and checks that this gives the term's number of chunks.

I assumed that there is one way to cut. The test against the official JavaScript uploader failed at its 41st chunk, which
had 8,128 bytes, under the stated least of 8,192. Both uploaders start hashing 65 bytes early, and only the Rust one
ignores a match there. I then guessed that this affects one chunk in 200. But 20 of the 256 constants begin with 16 zero
bits, so the very first byte matches for one chunk in twelve. Both ways are now tried, and the count decides. The Rust way
is written from its source, and has not been run against it.

Deltas between sites can read a base without checking it, since the piece has a known hash. Here the fetcher *makes* the
claim, so one rotten byte in its old file would send the whole site into an audit. Every piece of a base is therefore
hashed as it is read. For the same reason audits and proofs of possession never use Xet.

## Results

The worst wait, over a floor that counts raw bytes. One run each.

| Shards, origin link, nodes | BF16: bytes | wait | Only attention changed (17%): bytes | wait |
|---|---|---|---|---|
| 4 of 1.25 GB, 2 Gbit/s, 3 | 0.870 | 0.899 | 0.15 | 0.201 |
| 1 of 5 GB, 2 Gbit/s, 3 | 0.869 | 0.893 | 0.147 | 0.449 |
| 2 of 256 MiB, 32 MiB/s, 10, of which 5 are killed | 0.90 | 0.933 | 0.155 | 0.176 |
| 2 of 512 MiB, 32 MiB/s, 6 (`scenarios/xet.toml`) | 0.896 | 0.910 | 0.151 | 0.169 |
| 1 of 64 MiB, no limit, 1 (`tests/coding`) | 0.94 to 0.95 | | 0.16 to 0.17 | |

The xorbs have 0.865 of the bytes. The rest is the ends of leases, so small files and slow links gain less.

I put the 0.449 down to the origin link idling while leases copy from disk, and let two such leases share a slot
(802f7c9). That gave 0.396 on the single file, together with faster cutting, and 0.225 against 0.201 on four shards, which
is within the noise of a busy machine. The hub's log showed why: its last request came after 4 s of the 8. The nodes spent the
rest passing one file around and hashing it. The rule was removed.

With fetchers killed, the checker said that nodes held bytes which the hub had never sent. It took bytes on the link for bytes
of the file. The hub now logs what each Xet answer spares, and the check adds exactly that.

## Left undone

- Origin leases do not prefer members that hold an older file. Where only some do, the gain is their share of the leases.
- Only a file of the same path is tried, so shards that are cut differently get compression alone.
- Version 1 of the reconstruction API is not spoken. A hub without version 2 is read by plain ranges.

## Removed

Xet was off by default and had never met the real service, so nobody got the saving above. Yet it took 1,300 lines of the
daemon, and gave a lease a second way to read, to count its bytes and to fail. A fetcher also made claims from bytes on its
own disk, which nothing else does. It was deleted, with the lab's Xet service. **a6ddad7 is the last commit that has it.**

The plain path still follows the hub's redirects to its Xet bridge, and the endpoint still keeps Xet hashes from clients.
Coding and deltas between nodes are untouched.
