# Packs

2027-01-10

After [small files in groups](small-files-in-groups.md), 100,000 files of 8 KiB still took 27 s from a peer, which is 80 times as long as twenty parallel `cp -r`.
The profile was flat. Each file was wanted, tracked, opened, requested, synced, sealed, reported and passed to the command, and no step had a tenth of the time.
So the only cure was to do all of that less often.

## The options

| Option | Verdict |
|---|---|
| Make each step cheaper | Tried the last time. The coordinator and each node's loop are serial, so cores do not help. |
| Requests for many files at once | The swarm, the tracker and the store would each need a second path, and every file would still have an inode. |
| A pack that only the listing explains | A store could not serve, check or evict a file without some release's listing. |
| **A pack that describes itself, and is an ordinary file** | Chosen. The swarm, racks, other sites and coding know nothing of it. |

A [pack](../docs/reference/storage.md#packs)'s key follows from the listing, and its files' keys check its bytes. So nobody publishes a pack, and no identifier changes.
Groups end where a hash of the path says so. A changed file therefore changes one pack, and a machine that has the rest of that takes only the file.

In the store, a layer over the filesystem shows each packed file under its usual name. Pins, holds, scrubbing, eviction and the endpoint needed almost no change.
Sealing a pack gives it a second name, and that link is the whole commit: a crash leaves all of its files or none.

A pack only saves work. Whenever anything is amiss, the pull wants the files one by one, and that path decides whether to wait or fail.

## From the hub

A hub has no packs, so a fetcher makes each from its files. The danger is a file that comes twice, in a pack and by itself, since a small file has no slack.
A plain lock at the coordinator would have left out `--origin-rate`, pauses and the budget that is written ahead. So a pack is leased like any file, and the coordinator is told what is in it.
A lease stores nothing until all its files have come. If it fails, those that came are stored as a smaller pack.

At first those files waited in memory, so a kill lost them: the hub sent 259 of 600 files twice. That broke the promise that a kill costs nothing that was verified.
Each file is now written at its place in the unfinished pack, with no claim and no sync, and the next start checks those bytes and stores the files.
The same kill then costs 126 files, of the 128 requests that were under way. A separate spool file would have needed its own marks, room and removal.

## Wrong guesses

- **The transfer was not the larger part.** With packs, it took 2.4 s of 6.9. The listing took 3 s to be looked up, cross the socket as JSON and be recorded, and the last check of the folder 1.4 s.
- **Packs first, then the large files** left the link idle in between. They now run side by side.
- **"22 files a second under `--wan-rate`" was not the link between the sites.** The first suspect was the origin link's rate: one small file that is asked back sets it to under 1 KB/s,
  and the spacing of leases then allows 20 files a second. That bug was real and is fixed, but the trial stayed as slow. Its stacks showed the cause.
  The stored files were private elsewhere, so the pull asked the whole fleet who owns each, one file at a time.
- **A million files were not slow: they never arrived.** The addition ended, in 462 s on overloaded cores, with a flat profile. The pull never got its listing, and its machine lost its session every 1.25 s.
  The coordinator's profile blamed repeated searches of the catalog and sorts of the stored files, and curing both changed nothing. `ss` then showed unread bytes at an idle member.
  Raising the longest message to 256 MiB had let the memory that one may need exceed the transport's whole budget, so any of over 19 MiB waited for ever. Such a message now takes all of the budget,
  and the pull takes 91 s. Neither of the other cures was kept.

## Measurements

Files of 8 KiB, on one machine with 32 cores. The first row is three alternating runs of each build, and the others are one run.

| | Before | With packs | Without Kettle |
|---|---|---|---|
| 100,000 from a peer, on tmpfs | 25.0 to 33.6 s | 3.5 to 4.3 s | 0.2 s for twenty `cp -r` |
| 20,000 from a stand-in hub | 9.8 s, on 14 cores | 2.7 s | 0.9 s for twenty `curl` |
| `run` of 20,000 stored files, on ext4 | not measured again | 1.0 s | 1.0 s for `cp -r` |

From 30,000 to 300,000 files of 1,000 bytes, on a busy machine, a pull went from 1.3 to 14.6 s and an addition from 6 to 78 s.

## What is left

- A million files cost 7 GiB to add, and `status` and each start walk all of them.
- A pull from a peer is still twenty times `cp`. Its packs share one connection with 16 requests, and both ends mostly wait. The listing takes another second.
- `add` still makes and renames a mark for each file, which is half of its time. A private release has a mark for each file on every machine.
- `verify`, `rm` and a pull into a folder that has the files still work file by file.
- Origins other than the hub, and helpers, fetch files one by one.
- The listing is still JSON in the catalog, and several copies of it are in memory.
