# The independent check before 0.1

2027-01-05

The [first checks](first-independent-checks.md) replayed faults that the authors had thought of, and missed every stale and forbidden answer that
was found later. This time the checker had written none of the code, was given the promises and the binary, and invented its own cases. It recorded
what clients sent and got back, on sites of up to eight real daemons.

## What it found

No pull delivered wrong bytes, a partial file or forbidden private content. All four bugs were in published names, and each now has a test.

1. A coordinator that was paused through a publish woke up and served the old latest tag, and a tag that had been unpublished.
2. A pull whose tag was unpublished midway waited for ever.
3. The endpoint served an unpublished commit for 30 s.
4. The endpoint relayed one kind of request for the fleet's own namespace to the hub.

It also found two things that are not fixed. A lending site whose mirror serves wrong bytes makes the borrowing site pay 2.0 to 2.2 copies, and nothing
names it. Weak uploaders that ask first fetch for about 3 s before helpers take over, which is more than a 64 MiB file's slack, and then take 38 to 67 s
where the origin needs 11.

A rolling upgrade from 4c99ebf in mid-release, in both orders, and a rollback each cost 1.00 copies.

## The soak

Twelve nodes in two sites ran overlapping releases, eviction and faults. Memory levelled off at 21 to 28 MiB, and descriptors stayed between 42 and 70.

| Length | Verified deliveries | Faults | Worst origin bytes over size | Worst wait |
|---|---|---|---|---|
| 33 minutes, before the fixes | 3,286 | 169 | 1.28 | 10 s |
| 15 minutes, with three of them | 1,514 | 79 | 1.14 | 9 s |

## On separate machines

This was one run, by the authors. Nine machines with real disks pulled 2 GB through an origin link of 60 MB/s, for a floor of 33.3 s. Two of them lost
power, one for good. The coordinator and another were cut off for 5 s, and one machine was frozen for 6 s. The seven that kept their power finished in 35 s
with the same bytes, and the site took 1.007 copies. The machine that was lost for good had just published a checkpoint, and all eight others could pull it.

## Not attacked

Xet, links handed to a helper that lead to internal addresses, and large sites. The soak was meant to last an hour.
