# Many small files

2027-01-05

The workload is 3,000 files of 20 KB on average and one of 40 MB, pulled by eight nodes over 10 MB/s: first from a hub 30 ms away, and
then from another site 80 ms away. The floor is 10 s. Everything in Kettle had been sized in pieces of 256 KiB or more, and a small file
filled the same slot as a large one while it only waited for round trips.

## Round trips

| Change | From the hub | From the other site |
|---|---|---|
| Before | 12.0 s | unfinished after 34 s |
| Small imports share a slot by their bytes, and a pull works on 384 files and not 128 | 12.7 s | 13.5 s |
| Up to 128 small requests to the hub and not 32, and a cheaper round of planning | 11.0 s | 12.9 s |
| Small transfers share a slot inside a site too | 11.9 s | 12.3 s |

Each is one run on a busy machine. A file from another site costs a poll, an offer and a request, about half a second in all, so 128 files
at a time could not fill the link whatever the slots allowed. I guessed that the second row's slower pull from the hub came from the
coordinator's processor. The logs showed a steady 370 files a second, which was 32 requests divided by their round trips.

A lease that names many files would save those round trips outright. It was not built: it needs new messages in three places, and the
old path beside it for earlier releases.

Inside a site, small pieces never gave an estimate of the link, so every node sent one at a time, as it does until it knows better.
Small transfers now take a share of a slot, and several may be asked of one neighbour. Eight nodes with no limit on their links went
from 10.5 to 8 s.

## Descriptors

A file stayed open for 10 s after its last use, so the number open was the rate times ten seconds. Closing at once would reopen each file
for the next neighbour, so the 64 most recent stay. That alone does not bound a holder, whose neighbours may each be at a different
place in the release, so files opened for peers now wait in a queue. Declining them would have been simpler, but a peer that is declined
has to go back to the coordinator.

| Under a limit of 1,024 descriptors | 10,000 files | 50,000 files | Most descriptors open |
|---|---|---|---|
| One node, from the hub | 9.1 s | 43 s | 562 |
| Another, from the first | 5.4 s | 24 s | 531 |
| Three more, two seconds apart | 16 s | 75 s | 565 |

Time is linear because the store no longer scans its records for each file: twins and the total size are kept up as records change.
