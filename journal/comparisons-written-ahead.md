# A second read that survives its coordinator

8 January 2027

## The problem

A site [reads a private file again](private-files-and-grants.md) when a second repository lists it. How far that had got was known to the reader, the coordinator and
members that were already waiting. Recorded runs took 2.00 copies when the reader was cut off, and, after turns were made short, 1.37 when the coordinator was. Nothing counted the waste, so repeated cuts had no bound.

## Options

Only the last was built.

| Option | Against |
|---|---|
| Fetch it by ordinary leases under a second key, compare the roots, and delete the reader | It needs room for a second copy on every machine, so a pull of one large file that fits today would fail. Pieces that this origin had already served would be fetched again, which itself breaks the bound. |
| Leases whose pieces are empty receipts | Every part of the swarm and the store would need that case. |
| The audit's lease, whose progress the budget already copies | It is one for each file, and this is one for each file and repository. A lost budget counts all pieces as paid, which here would mean "served". |
| Keep the reader, and give it the two rules of leases | It adds a message state. |

The rules are that a turn is written to the replicas before it begins, and that waste beyond a quarter of the file waits for `--dead-after`. Progress only grows, so any two
reports can be joined. That replaced the rules about which of two readers had got further, and waiting members no longer repeat it. Turns are a sixteenth, so four cuts fit in the slack.

The two recorded seeds that had failed, and a new one, then held in one run each. That is weak evidence, since a seed does not fix timing; the unit tests have the schedules.

## URLs without an ETag

Such a download is the other read outside the leases, and had the same two faults: a minority began one, and a paused coordinator's own was begun again by its successor. The witnesses now also remember who last
began one. Waiting for every silent member after a takeover would have needed no record, but a large site always has some. The price is a wait of up to `--dead-after` if that one member is silent, even if it had finished.

I took that for the whole cure. An independent test of six machines, with a fault of 6 s in mid-download, showed that a download which *ended* during the fault was made again by those who had not heard its answer.
A node now keeps that answer, and a coordinator asks the last downloader for it before it lets a member that has waited over a second begin. Copies, one run each:

| Fault | Written ahead | And the last downloader is asked |
|---|---|---|
| The coordinator downloads, and is paused | 1.00 | 1.00 |
| The same, cut off | 2.00 | 1.00 |
| Another member downloads; the coordinator, which also pulls, is paused or cut off | 2.00 | 1.00 |
| The downloader is paused for longer than `--dead-after` | 3.00 | 2.00 |

## A lease of the same file

One recorded run had a lease and a comparison both fetch a file of 26 bytes, a tenth of a second apart, just after a takeover. A quiet time after every lease would have delayed each pull of a second repository
that follows the first. So the first turn waits only while a lease is running or a member is about to seal, for five seconds at most, and its reader then asks the fleet once more.

That alone still failed 10 of 40 runs of its test on a busy machine. The fetcher had been sent the first repository's mark, and recorded that the file was the second's only as it delivered it. It now answers from
its pieces' origins. And the second look first asked the hub too, which took a pull beside a failing commit past a minute.

## Left

- A lease that a peer's copy overtakes is broken off, and what it had brought counts for no comparison.
- Giving `add --url` short turns too would have cost a plain server 16 requests and their confirmations. It takes one turn for the whole file.
