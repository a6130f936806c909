# One meaning of kept

2027-01-09

## The problem

A file can be kept for four reasons, and each was built at another time, with the part of the protection that its own test asked for. Independent tests found a dozen bugs, and each was a gap in this table:

| | Added | Pinned | Published | Ordered |
|---|---|---|---|---|
| Not evicted | Yes | Yes | Yes | But for a moment |
| Not linked to a delivery | Yes | Yes | Yes | No |
| Its twins leave a delivery's inode | Closed ones | Closed ones | No | No |
| A piece that reads wrong is only put aside | Yes | Yes | Yes | No |
| Its listing stays | Yes | Yes | Yes | No |
| Read again | No | No | Weekly | No |
| Refused once drained | No | No | Yes | No |
| `drain` answers for it | Unless published | Unless published | Yes | No |

## What there is now

- `Store.Kept` answers for all four, by content, so a twin counts too. Linking, repair and the guard ask only that.
- `linkTwin` is the one place where a file takes another's inode, and refuses one that can be written to if the file is kept. Its three callers each had a rule of their own.
- `File.Unshare` is the one way to get an inode of one's own. It takes a safe twin's before it makes a copy.
- `Collector.MayKeep` refuses on a drained machine, and `Collector.Scrub` reads everything again.
- `Node.keptHere` is what no keeper answers for. `drain` and the site's roster both use it.

Published copies still differ in one thing: not even a read-only mount may link them.

## Options

| Option | Why not |
|---|---|
| One table and one `Keep` for all four | Published and ordered copies end by what the site's table says, and must be protected before their files exist. A second record of each could disagree with the first. |
| Let deliveries link an ordered copy, and fetch it again after a save | That needs the origin, and an order exists so as not to. |
| Have `drain` hand pins over | A pin is one machine's, and a feature of its own would be needed to say whose it is next. |
| Read kept files at a fixed week | A machine that restarts weekly would never do it, without another record. And a small store can afford much more. It rests for 1,000 times as long as it read, from a minute to a week. |

## The cost

Without reflinks, a pull or a hold of an ordered release is now a copy, as that of a pinned one is. Volumes and `run --mount` still link. Each start of a daemon reads all its kept files once, one at a time.

## A wrong guess

I first meant to drop the exception by which a download could take the inode of a file that was being imported, since it tied `add --url` to its original. But the import's own temporary link looks
like one outside the store, so the two would have had an inode each. The import now gives up that link as soon as one key has the data.
