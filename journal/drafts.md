# Drafts: pieces before their file has a name

2027-01-10

A training step went through three stages in a row. For 3 GiB with 2% changed, on one machine of 32 threads:

| Stage | From, s | To, s | Limit |
|---|---|---|---|
| The trainer stores and hashes | 0 | 0.55 | CPU |
| The keeper fetches, and the tag is bound | 0.55 | 1.3 | CPU, on about 20 threads |
| The follower fetches | 1.3 | 1.95 | The same |

On separate machines, each would sit idle for two of the three. With slow links the workers waited for two whole copies. [An earlier head start](a-head-start-for-a-publish.md) had lost.

## Why not file by file

That head start announced each file once it was stored. But equal shards are hashed together, so all end together, and a release of one file gains nothing. The cause is that a swarm meets under the file's SHA-256, which is the last thing to be known.

| Option | Why, or why not |
|---|---|
| Hash fewer files at once, so that the first end early | A shard of 5 GB needs 4 s of one core before anything moves, and the right number depends on the disk. |
| A channel of its own from the trainer to each receiver | The quickest prototype did that. It would need its own relays, racks, deltas and faults. |
| A random key, sealed, and then linked to the real key as a twin | Needs no new operation in the store. But a sealed file has an identifier and so a door, a slow receiver is left with part of a key that nobody serves, and linking costs a read. |
| **A random key that is never sealed, and is renamed** | The swarm, the deltas and the room need no change. |

Once the trainer has the digest, every machine renames what it has, whole or not, and goes on under the real key. So there is one path for the quick and the slow. The table of hashed pieces passes along in memory, so nothing is hashed twice.
A wrong key would cost only time, since the file is still sealed against its SHA-256. The trainer serves from the import's temporary file, so the import itself hardly changed.

Followers learn of a draft by a long poll of the coordinator. The table of names would have told them too, but it keeps every record for good, and needs the voters.

Three rules keep a guess from doing harm. A machine takes nothing unless all its files fit. A follower takes nothing while it lacks the latest tag, since the draft would compete with that. And the trainer offers no file whose middle
matches a stored one of its size, or an unchanged release would make every follower evict for it.

## Slow links

This is the case that lost before: 48 MiB of random bytes, ten watchers, and `--upload-rate 10MiB` on every machine. One copy takes 4.8 s. Seconds until the last worker had the step, and in brackets until `publish` ended:

| Build | Step 1 | 2 | 3 |
|---|---|---|---|
| 53a59376 | 9.8 (5.2) | 9.7 (5.1) | 9.7 (5.0) |
| Drafts | 5.6 (5.5) | 5.4 (5.3) | 5.3 (5.2) |

I had feared that the workers would again take the trainer's uplink from the keeper, and had planned to give the keeper priority. It was not needed, presumably because a lone holder sends each piece once, and the keeper gets it from a worker. I do not know why the earlier attempt behaved otherwise.

## Fast links, and a regression

With drafts, a step on 32 idle threads took 3.2 to 3.8 s in two runs of three, and 1.7 to 2.1 s in the third. It had taken 1.9 s. Each receiver used four cores. A log of each node's links showed a follower with 28 links to the trainer, of which one had a request.
A lone holder gives unsent pieces on one link only to a peer that has not proven its uplink, while another peer is taking them. Deltas are 3% of the bytes, and never prove an uplink. One receiver at a time had never met that rule.
A receiver of deltas now says that it is proven. A new link also gets that verdict at once, in place of at the next tick; three noisy runs could not show that this second change gains anything.

These are 53a59376 and 0acb9a5a in turn, with all three daemons on one virtual machine of 32 threads. The second build also has the faster deltas and the other work of that day, so the table does not show what drafts gain by themselves.
Cells are the median seconds of a run's steps. In runs marked *, the host kept the machine's threads waiting for minutes in all.

| 2% changed | 53a59376 | 0acb9a5a | One parallel copy |
|---|---|---|---|
| 3 GiB in 16 shards, until the follower has it | 2.98*, 3.18*, 2.00 | 2.87*, 1.77, 1.67 | 0.16 to 0.21 |
| The same, until `publish` ends | 1.93*, 2.02*, 1.39 | 2.77*, 1.69, 1.59 | |
| 2 GiB in one file, until the follower has it | 3.27*, 3.56*, 2.85 | 2.70*, 2.41, 2.27 | 1.1 to 1.3 |

So a step takes about ten copies where it took twelve, and the aim was four. `publish` itself ends later here, since the follower now shares its cores.

**What stands in the way is CPU.** The stages now overlap, but on one machine they share the same cores. The three daemons use 11.5 to 12 CPU seconds a GiB, against 12.5 before, and about 22 threads' worth at a time. Four copies would allow about 5.
I had expected overlap to help more, from a prototype that needed 4.7. In CPU seconds a GiB, from profiles of three runs:

| | Trainer | Keeper |
|---|---|---|
| SHA-256 | 0.8 | 0.55 |
| Reading the original | 0.45 | |
| Reading the base | 0.25 | 0.3 |
| Making or applying the delta | 0.3 | 0.25 |
| Making huge pages, and writing | not separated | 0.6 |
| The read-back | 0.3 | 0.2 |
| Allocation, collection and scheduling | 0.7 | 0.5 |
| The loop | up to 0.2 | 0.2 |
| All | 4.4 to 5.2 | 3.0 to 3.7 |

Nothing is large, and what the prototype lacked is the work for each of 12,288 pieces of 256 KiB: messages, system calls and buffers. Most allocation refills pools that a collection has emptied.
I have no figure for separate machines with fast links, where the overlap should count most.

## A door that was open already

The first test that pulled an unbound publish by its identifier succeeded. Drafts were not the cause. A keeper fetched its copy as an ordinary pull, which saves the list of files, and a list is all that a pull by identifier needs.
So a publish that had failed could be pulled from its keeper. The keeper now saves the list when it promises to keep a bound tag.

## Not done

- Only the trainer's site takes a draft. Another site would have to rename pieces that its leases and its budget know by key.
- Files under 4 MiB, and all but the 256 largest, come afterwards.
