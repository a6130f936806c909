# Binding only what is kept, and showing only what is durable

2027-01-09

## The problem

Two known faults had been left because no `publish` had exited 0 in them. Both were then shown on real processes: [a visible tag on cache](bugs/a-tag-bound-to-cache.md), and
[an unconfirmed record that spoilt a confirmed tag](bugs/a-record-on-one-disk-that-spoilt-a-tag.md). Only the chosen options were built.

## Freeing the copies of an abandoned publish

| Option | Verdict |
|---|---|
| By the clocks, [as before](placing-keepers.md#a-bind-that-outlives-its-copies) | A restart or a wrong clock defeats it. |
| A tombstone for the publish's nonce | A keeper that was dropped on the way would unpublish a confirmed release. |
| Refuse the nonce from then on | Its publisher would need a new one, and could then undo an `unpublish`. |
| **Refuse one attempt** | Chosen. A publisher keeps its nonce for good, and draws another attempt if a keeper has let go. |

At first every proposal had a minute. A recorded run then found unpublished releases still kept, for a repeated publish that had been interrupted. A lapse is safe at any time, so those now have 12 s.

Proposals are saved apart from promises. A damaged promise stops all eviction until another machine mends it, which none could do for a tag that was never bound. It also leaves the format of promises as it was.

## Telling a durable binding from one on a single disk

| Option | Verdict |
|---|---|
| Drop a returning disk's last records | With most voters lost, they may be confirmed ones. |
| The later epoch wins | The same: a confirmed tag would silently change its content. |
| Show a tentative tag, and let it lose later | A machine that starts alone would deliver content that the tag then stops naming. |
| A reservation, bound when its keepers give up | An interrupted publish would become the latest a minute later, over a confirmed one. |
| **A tentative record that no reader sees, and anybody may confirm** | Chosen. It has its place in the order from the start, and the table had such records already, for upgrades. |

The leader confirms a name's earlier records with each later one, so tags appear in their order. A lookup waits up to 4 s for a pending one. Having each lookup confirm it would have cost an entry for every watcher.

## What it costs

- A new tag takes two entries of the voters' log, and each keeper one more synced file.
- The table has one more record of about 60 bytes for each binding.
- An abandoned publish keeps its room while the voters, or a site that comes earlier by name, do not answer.
- A tentative record that has lost its tag is ended by its publisher, since a recorded run found such files kept. If that has died, [its keepers let go by themselves](bugs/a-publish-that-lost-its-tag-was-kept.md).
- While a site still has a leader or a keeper of 0.2.0, that one does not know of lapses. In a half-upgraded site, new keepers at first kept every retired step of an old publisher, waiting for a lapse. Such proposals now end as before, once the voters say that they are not bound.

## What was left as it is

A run that resumes from an earlier step publishes retired tags again. They keep their old places, so `--keep` retires them first and `watch` does not print them. That is what the guide
promises, and a repeated command relies on it: otherwise it would take "latest" back to an old step. The guide says to put the attempt into such a run's tags.
