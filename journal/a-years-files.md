# A year's files: an index that is learned in the background

2027-01-05

## The problem

A session began with a report of every stored file, and the coordinator kept an object for each. With 180 nodes of 15,000 files it
took 1 GB, and replacing it took 35 s. With 60,000 files each, the site never assembled. Both costs were machines times files, and
both were paid before the coordinator could grant a lease.

The reports could not simply be dropped. Promise 3 forbids fetching a file again while a silent member holds it, and a silent member
cannot be asked. Yet a silent member that holds nothing must not delay a new release.

## The options

- **Ask on demand, and keep nothing.** Every silent member might hold anything, so one frozen machine stops every release. Not built.
- **A Bloom filter in each first report.** At a byte a file that is still 60 MB to hear before working, and each false positive at a
  silent member costs a minute. Not built.
- **Remember a few holders of each file.** When those few evict it or die, the rest may be silent by then, and the site has forgotten
  them. Not built.
- **A bit for every holder, learned in the background.** This is machines times files too, but at two bits: 28 MiB for 1,000 members
  of 60,000 files, with three replicas' copies in the same heap. It is exact, and nothing waits for it. This is what we do.

While the index is being learned, the coordinator asks the members about each file that is needed. For those that fall silent first, the
successors keep the set of files in the site, without holders, which is 480 KB. A member that has once listed all its files can hold
nothing outside that set, so a new release is never held up by it. [protocol.md](../docs/reference/protocol.md#stored-files) has the rules.

## What it gave

All on one machine that was doing other work, one run each.

| Real daemons | 8 MiB on a quiet site | Just after the coordinator is killed | Coordinator's memory |
|---|---|---|---|
| 170 with empty disks | 0.1 s | 0.4 s | |
| 170 with 24,000 files each | 0.1 s | 0.4 s | |
| 180 with 60,000 files each | 0.1 s | 0.3 s | 95 to 105 MiB; 140 while taking over and serving 3,000 stored files |

With 1,000 model members of 60,000 files, a new file is leased while they are still listing, and the listing ends within a minute.
In the simulation (`sim scale --nodes 1000 --old-files 60000`), the worst wait was 1.003 times the floor, also when the coordinator and a
fetcher were killed half way. With no stored files it was 1.003 and 1.008.

Most of that memory is not the index. Any node with 60,000 files idles at 65 MiB, for its own two tables of them, and takes 2.2 s to
start. A coordinator of 1,000 would add about 15 MiB of index and 23 of sessions to the figures above, and so pass 128 MiB. The next
step is for the core to keep a small record, and no full holding, of a file that is only stored.

In mixed sites of eight, with the earlier release as coordinator, successor and holder in turn, every stored file came from peers. When an
earlier release took over from this one, a new release waited 8.5 to 10 s for the killed coordinator to count as dead. That is deliberate:
it cannot read the set of files, so its copy of the budget is marked as not to be trusted.

## What was wrong at first

- A file that was still in use when its holder restarted was remembered as "perhaps partly held". If the coordinator then died too,
  while the holder was silent, the successor fetched it again. Random search never found this; reading the code did.
  A file now counts as whole if every piece of it was paid for.
- A relay can describe one coordinator and connect the session to another. If that one was of the earlier release, it never heard of the
  stored files. Heartbeats now say whether inventories are understood.
- Pages were requested 32 at a time, which is a second of queue on a thin link, ahead of the reports. The number now follows how many
  arrived in the last tick.
- Every round of planning looked at every file that had holdings. With many small files that was a fifth of the coordinator's time.

Of 30,000 schedules aimed at stored files, two broke the bound, and both do so without the index too. Another 20,000 on a later commit
all passed. [The record of the checks](first-independent-checks.md#can-it-fail) shows what fails with each rule removed.

## What is left

A member that nobody knows anything about, and that falls silent in the middle of its first listing, may hold anything. The site then waits
for `--dead-after` before it fetches a new file. I found no way to avoid that without hearing the whole list first.
