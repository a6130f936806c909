# One owner of kept copies

2027-01-10

## The problem

Published copies and ordered copies were each kept by a loop of their own, of 659 and 404 lines. Both fetched, inspected, retried, timed stalls and saved records.
Set side by side, they differed where nobody had decided that they should:

| | Published | Ordered |
|---|---|---|
| A record is deleted while the daemon runs | Written again | Not noticed |
| A record cannot be read | Nothing is removed | Nothing is removed, but `drain` did not ask |
| Waits for an eviction that began before the protection | Yes | No |
| Hashing and copying count as progress | Yes | No |
| Hashed on request by | A second pull | The store's verification |
| Read again by | Its own weekly timer, and the collector's scrub | The collector's scrub |

Three planned features each need "keep these files" again: keepers for each part of a release, orders that spread a release over machines, and several disks.

## What there is now

`internal/node/keep` has a *group* for each caller, and a *copy* for each owner in it. A copy is any set of files, and copies may overlap. So a part of a release, or one machine's share,
is one more owner. A disk's trouble is part of each copy's state, so several disks change the probe and the `Store` interface, and no caller.

One policy bit, `Isolated`, has what really differs: other machines count on a published copy, so nothing may link it, it is whole only after this process has read it, and its disk is probed.
The store has one callback, `Protection`, in place of `Keeps` and `Published`. It no longer knows why a file is kept.

## Options

Only the chosen design was built. The others were judged by reading the code and its tests.

| Option | Why not |
|---|---|
| Move all records into one folder of one format | It needs a conversion of the only lists of files that cannot be fetched again, on disks that may be full. Several tests of the promises read `names/kept` and `orders` by name. It gains nothing that a user sees. |
| A record of the files in `keep`, and one of the reason in the caller | Two records can disagree, as [one meaning of kept](one-meaning-of-kept.md) feared. So the caller defines the record's type, and `keep` reads, writes and erases it. The files on disk are as they were. |
| `keep` retries by itself | An order fetches one version at a time, the newest first, and chooses before each try which older ones may be evicted. That would need a hook before every attempt. So `Ensure` is level-triggered: `keep` times the retry and signals, and the caller calls again. |
| Saves in the background, from a declared value | A keeper says "whole" only once the promise for this very publish is on the disk. A blocking `Save` keeps that order plain. Only erasing is deferred, so that `Release` can be called under the caller's lock. |
| Let read-only mounts link a published copy, and drop the distinction from the store | A published copy's inodes must be shared with no hold. |
| Move pins and additions in too | They are never fetched unasked, and end only by a command. They share the scrub, and nothing else. |

## The cost

The estimate was 700 lines saved. **The product grew by about 850.** The new package has 1,340 lines, the two callers' files lost less than that, and the node needs an adapter.
Most of the old loops was policy, which stays: refusals, proposals and trimming for names, and lineages and stand-ins for orders. What was shared was small, and now has an interface and stated invariants.
The gain is that the table above has one column, and that the mechanism has tests of its own, with no daemon.

No speed was measured. A keeper that is asked for a fresh hash now computes SHA-256, eight files at a time, where it used the cheaper check that precedes a delivery.
That affects `drain`, trimming and a second publish of the same files, and not a first publish.

## Wrong guesses

- I first had the scrub skip published files at the start, since their first attempt reads them, and thought that this ended the double reading. But the scrub rests for 1,000 times as long as it read.
  Having read nothing, it came back after a minute and read them all. Skipped bytes now count towards the rest.
- I meant to check every copy as soon as a failing disk recovered. That is thousands of hashes at once on a sick disk. Recovery now only wakes the scrub, which reads one file at a time.
