# Resumes by one rule

2027-01-08

`wget -c` and `curl -C -` ask a branch for the rest of a file, with no validator. If the branch has moved, they end with a file of the
right size and two versions. The hub lets that happen. [The first design](no-wrong-file-from-ranges.md) tried to make it impossible.

## How we knew that it had failed

By 1e4ae05 it had five ledgers, a pass in every redirect, a search of the fleet, and fingerprints of wget, aria2, axel, Node, DuckDB and
Polars: 666 lines in four files. Nine known issues were left. Five were joins that still got through. Four were downloads that the
hub would have served and Kettle refused, one of them any download by a branch on a full disk. Each fix had opened a smaller
hole, because a server cannot see what a client has on its disk.

## Options

| Design | Careless resume after a push | Honest clients |
|---|---|---|
| As the hub: remember nothing | Joins | Never refused |
| Refuse every bare range by a branch | Refused | Every resume and every reader of Parquet is refused, push or no push |
| 1e4ae05 | Mostly refused, fleet-wide | aria2 after a break, wget and axel in a job, and everyone on a full disk are refused |
| **The version last sent by each branch** | Refused on the same machine, for a week | Refused only if their first request after a push starts past 0 |

The last is one record for each name. A new download may resume at once, since its start replaces the record. That is also the
hole: somebody else's start frees a stale part.

## HfFileSystem

The plain rule stops the hub's own library. `HfFileSystem` reads by the branch, with closed ranges, and a reader of Parquet begins with the
footer. Closed ranges cannot simply be let through: a downloader that fetches two halves uses them too.

- Exempting its `User-Agent` is one line, and is how the fingerprints began.
- Counting a HEAD as the start would also let DuckDB through. But a home-made resumer asks for the size first, and so does `wget -c -N`.
- **Counting a listing by the branch as the start** was chosen. The library always calls `tree` or `paths-info` to learn the size, and no
  resumer does. `TestPythonReadsTheEndOfAFileThatHasChanged` runs the real library.

So a reader that only sends a HEAD and then seeks is refused after a push, until somebody lists or begins the file. At 1e4ae05 DuckDB was exempt by name.

The listed versions are kept by each endpoint, not in the ledger. The first idea was to mark the ledger's entries. But two jobs that hold different
commits list at their starts, before there is an entry, and the older would then stop the newer at every file that it reached first.

## What was given up

`aria2c -c` asks for the whole file, hangs up, and then asks for the ranges that it lacks. That frees its own stale part, and it exits 0 with two
versions, as at the hub. 1e4ae05 refused it by name, and for the same reason refused a new download by aria2c after a break. A start could count only as far
as it was really sent, but socket buffers blur that by megabytes, and it would tie a redirect to its response again, which is what the passes were.

**The cure was in aria2c's request all along.** It sends `Want-Digest`, and checks the finished file against a `Digest` header (RFC 3230), whatever it has joined. Each response now has
one. With aria2c 1.36, a resume across a push exits 32 at the daemon's endpoint and at a job's, for files with and without a listed SHA-256, and one with no push exits 0. The price is
aria2c's own pass over the file. We had looked only for ways to refuse, although the ranges go to the commit, where no rule can.

## A full disk

The ledger used to be synced before each answer. It now decides from memory, and is saved at once in the background, at most once a second.
A kill could lose that second, [until changes were also appended to a tail](bugs/what-the-rule-for-resumes-cannot-see.md).

## Deadlines and pauses

A daemon woken from a pause once closed connections whose requests were waiting. [One more second](bugs/a-request-that-waited-out-a-pause.md)
cured most of that, but it was a deadline too, and a second pause or a starved process could use it up. The server now sets none, and counts
ticks.

That was not the cause of the clean close that had been seen since, although we first took it for that. Eight runs of the check passed on the old build, and
then one failed on the new. It had been started in the background, by a shell that exited during the pause. That orphans the process group, and the
kernel sends SIGCONT to an orphaned group that has stopped members. `ps` showed a paused daemon running again. It then closed connections that had been silent
for ten seconds, as it should. Letting the shell exit on purpose failed both builds in the same way, at the first try. Run such a check in the foreground, or under `setsid`.
