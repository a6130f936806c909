# Twenty pooled sites, and fifty

2027-01-10

`kettle-lab sim sites` gives each site six machines and an origin link of 1 MiB/s, and a release that takes all links together 10 s. Twenty sites took 16.9 s and 1.67 copies, and a run of fifty had timed out.

**The wrong guess** was that suppliers and polls were the limit. Every site was sent to the same three machines, and each coordinator polled every other ten times a second. Neither cost any time here. A trace of one site showed what did:

- A file had 128 stripes, so a site's share was six or seven, give or take two. The largest share set the wait.
- A site that had leased its share filled its link with pieces that other sites were already fetching. Those halved the speed of its own last pieces, which all sites waited for: one took 3.6 s.

| Worst wait; copies | 2 sites | 5 | 20 | 50 |
|---|---|---|---|---|
| Before | 12.0 s; 1.19 | 13.1 s; 1.30 | 16.9 s; 1.67 | |
| 40 stripes for each site | | | 13.5 s | |
| And other suppliers for each site, and at most 100 polls a second | | | 13.6 s | |
| And no race while the link brings pieces for the fleet | 10.9 s; 1.06 | 11.1 s; 1.09 | 13.3 s; 1.32 | 12.6 s; 1.24 |

The first and last rows are the worst of three seeds, but for 20 sites before and for 50. The other two seeds of 20 took 12.4 and 12.7 s, so **the target of 12.5 s is met in one of three**.
Six sites with links of 1, 2 and 4 MiB/s and four shards went from 12.1 s to 11.6.

The suppliers and the polls stay, since they bound what one machine does: a coordinator of twenty sites handles 640 messages a second in place of 843, and one of fifty 861. The replies to a round of polls also share one round of planning now, which had been 40% of the simulation's time.

What is left is the last piece. Eight leases share a link, so one piece takes 2 s at this rate, and a piece that is leased late ends late. I did not try fewer slots at the end.
