# Which version is next

2027-01-09

## The problem

Independent tests showed `watch` leaving out tags, going back, and printing nothing at all when slow. Each follower guessed at order: `watch` from a tag's position in whatever list it had, orders from
times of arrival, and `prefetch --follow` from any difference. And each had its own rule for dropping a download.

## What may be believed

Every tag now carries its sequence, also in a resolved listing. `News.Supersedes` says whether `watch` or `prefetch` may move: forward always, and back only on the record of an unpublish, while the site's voters answer.
A tag's absence proves nothing, since the table may be old.

| Option against gaps | Verdict |
|---|---|
| Keepers stop entering their tag early | Not built. Restored disks and partial exchanges make gaps too. |
| Catch up, then read the table | Not enough. A daemon can be paused between the two. |
| No news without the voters | Not built. A site of two whose trainer dies would never print its last tag. |
| **Catch up, and stop at a gap that the voters have not vouched for** | Chosen. A binding counts those before it, so a gap shows. The voters vouch for what was in the table before they were asked. |

One daemon call that returns the next tag was the first plan. But a `watch` runs for weeks, through upgrades of its daemon, so the news only gained fields.

## A watcher that is slower than `--keep`

The next tag in order is the next to be retired, so it loses every one. Jumping to the latest after a loss would leave out live tags whenever somebody unpublishes one by hand. Instead it *fetches* ahead and
still *prints* in order: the later tag waits until those before it are printed or retired. On a simulated clock, with a step every 4 s, a download of 15 s and `--keep 6`, reaching 1, 2, 4... tags ahead printed 3 of 17 steps, where
the link allows about 5. So it starts at 4. My guess that a download of 6 s with `--keep 3` would get two steps of three was wrong: it got 10 of 20, since time goes into tags that are then lost. `--skip` wastes none.

## Slow machines under an order or a prefetch

An order finishes the version that it has begun, unless that stalls for 10 s. A prefetch speaks for many machines, and the slowest must not delay the rest. So a new version starts at once, and from the second that is
overtaken in a row, one older version at a time goes on beside it.

## Costs

- Each change of a name costs each watcher one more lookup, which takes up to 6 s while voters are missing. It then repeats that every few seconds.
- A watcher without `--skip` can no longer print a tag that it had fetched but that was retired before its reader came.
- A slow reader can make `watch` hold a fourth step. It lets go of that if room is short.
- Under an order, the newest version may start one download later.
- A download that takes longer than a tag lives could not finish, since the keepers removed the files. That [has been fixed](bugs/a-download-that-outlasted-its-tag.md).
