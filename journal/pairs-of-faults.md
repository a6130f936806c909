# Faults that were never drawn together

2027-01-05

## The problem

One 200 in answer to a range, during the repair of a flipped bit, failed the file on every machine of a site. Hundreds of thousands of
simulated schedules had missed it, because `Draw` deleted `ignore-range` from any schedule with a flipped bit. Its comment said that
the pull "rightly fails". The failure had been seen, and written down as a rule.

I looked for what else the simulation left out:

- No fault was timed by the repair. Faults start at a share of the download, and a repair comes after all of it.
- Every fault of the hub struck a whole site. No single token was throttled, and no single machine lost the hub.
- A hub that ignored ranges always recovered, and a site cut off from the others always came back.
- The simulated audit started from the first piece, reported no progress and never gave its lease back, so the coordinator's
  handling of an audit's end was hardly run.
- Up to six faults are drawn at independent times, so a given pair seldom overlaps.

`DrawPair` now takes each of the 441 ordered pairs in turn, and starts the second during the first. `Draw` keeps its dice, so that
its old seeds keep their meaning.

## What that found

| Schedule | Before | Cause | Now |
|---|---|---|---|
| A range is ignored during a repair | Every pull fails | One answer was taken for the origin's nature | It is tried again. If it lasts, the audit reads the file in one response. |
| The auditor's token is refused, its disk is full, or it gets a 404 | Every pull fails | Any lasting error of an audit failed the file | Audits and fetches share one rule for whose fault a failure is. |
| The auditor is throttled, or cut off from the hub | It tries for ever | An audit never gave its lease back | It does after 10 s, and another member goes on. |
| The hub stops serving ranges when six files are begun | 189 s | The 30 s wait for ranges began again after each whole file | One wait |
| The auditor's link slows | 138 s | An audit was never late | 25 s; a healthy one takes 19 s. |
| The hub fails for 3 s while one fetcher is stuck | 43 to 68 s | The stuck lease counted as the one that tests the hub | 16 s; the floor is 11 s. |

The first two rows came from reading the code that the first bug was in. Of 4,410 schedules, 22 failed, all by the fourth row.

The last two rows broke no check. The simulation asks only that everyone finishes once faults have ended, and a fault of a minute
hides a wait of a minute. I found them by running every pair with node faults of two minutes, and sorting by the wait of the healthy nodes.
That sort told me more than the search did.

188 pairs of hub, disk and process faults on real processes, after the first four fixes, broke no promise.

## Choices

**Auditing without ranges.** Failing loudly was within the promises, but the file can be had: compare each piece as it streams past, and
keep it in memory until its hash is known. This repeats what a ranged audit had confirmed, so an audit that has begun waits 30 s for
ranges first. One that has not tries three times. I first doubled the pause from 1 s without a limit, since each ignored range wastes bytes. Then eight
ignored ranges and a few broken responses made a repair end at 35.5 s. Pauses now run from 0.1 s to 2 s, like those between leases, and it ends at 17.8 s.

**Judging an auditor.** My first idea was a deadline on progress. But an auditor reports none after its first replacement, so with two
wrong pieces each auditor would lose its lease between them, and the next would start again. Only reported steps are judged.

## Still slow

- A fetcher that falls silent with a lease, in a file that also has a flipped bit, holds the repair up until `--dead-after`: 71 s for 8 s of download.
  It may hold the right piece, so the bound asks for the wait.

## A hub that fails beside a bad uploader

With a fetcher that passed nothing on, and a hub that ignored ranges for 3 s, the site waited 76 s. We blamed the record of
fetchers: a failure of the hub set aside every one that met it, and the bad uploader then looked as good as the rest. Separating
the two helped with ordinary errors, and left the 76 s as they were.

The trace showed the larger cause. Each lease from before the failure that finished was taken for a recovery, so every slot was
filled again, and each ignored range wasted 256 KiB of the slack that the bad uploader's pieces needed. Such a delivery no longer
counts, and tries for ranges back off faster.

| Worst wait of a healthy node, 64 MiB in 8 s, p90 and worst | Ignored ranges | Errors |
|---|---|---|
| Before, 120 runs | 53 s, 121 s | 17 s, 22 s |
| Records separated, 120 runs | 53 s, 121 s | 10 s, 35 s |
| Old deliveries ignored, 480 runs | 14 s, 114 s | 17 s, 28 s |
| Both, 480 runs | 14 s, 73 s | 10 s, 35 s |

Ten of the last 480 runs with ignored ranges still took over 25 s, and 198 of 480 with a file of 16 MiB. In the one that I traced,
the first round of ignored ranges and the bad uploader's pieces together were more than the slack, so the bound asks for the wait.
