# Bytes that the hub sends into a link that is down

2027-01-05

## The problem

In `scenarios/flapping-origin-link.toml` a site loses its hub for 9 s in every 12. Small files cost up to 1.48 times their size.

I expected the waste to be begun pieces that fetchers threw away, and the cure to be resuming them. The hub's log showed otherwise. Most of it
had never reached a fetcher. When the link goes down, the hub goes on writing into its socket, 70 to 256 KiB for each response. The fetcher
sees silence and hangs up, and reported no waste, since it counted only what it had read. So the coordinator believed that the
file had lost little, and had as many responses open at the next cut.

## The change

- A response that goes silent for good, when the origin was sending a moment before, is reported as 256 KiB of waste. The existing rule, that no
  more fetchers work on a file than it could afford to lose, then does the rest. Requests into a link that was down already are not charged.
- A tiny file can afford nothing, and only waiting saves its bytes. Its fetcher already waited when its peers were silent too. It now
  also waits, for up to 30 s, if the response had begun and the hub ignores a probe.

| | Runs over 1.3 | Worst file of each run | Worst wait, mean |
|---|---|---|---|
| Before | 2 of 6 | 1.19 to 1.31 | 52.7 s |
| After | 0 of 9 | 1.15 to 1.20 | 54.4 s |

I did not charge the 4 MiB that a revoked lease is charged. A hub that merely stalls has sent nothing, and eight such charges would take all
the slack of a 128 MiB file, which would then wait a minute for the next silent fetcher.

## A hung response is not a link that is down

The charge at first fell on every silent response. With a hub that stalls a third of its responses, and sends nothing of
them, that used up the slack of a 9 MiB file in seconds. The site then ran one lease at a time, and each stall held up
everyone. `TestAHubThatFailsAtRandom/stall` timed out. A fetcher now probes the hub first, and is charged only if that fails too.

| Worst wait in about 30 runs | Median | Worst |
|---|---|---|
| No charge | 12 s | 33 s |
| Every silent response | 26 s | over 90 s |
| Only if a probe fails | 11 s | 25 s |

## What is left

A tiny file's request can reach the hub just before a cut, and its answer be lost whole. That looks like any request into a dead link. Each cut
also costs a file at least the one response that it has open, so enough cuts pass any bound.
