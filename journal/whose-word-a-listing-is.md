# Whose word a listing is

2027-01-05

## The problem

One node with a different `--hub` made honest nodes deliver its files, even for a pinned commit. The site shared its
answer, and then sent that answer along with each later lookup to spare a second listing. The hub's description of a commit
has only file names, so the false digests passed the check, were saved again, and outlived the node and a restart.

## The options

These were compared by reasoning, and only the last was built.

| Option | Hub requests | Why not |
|---|---|---|
| Every node asks for itself | Follow nodes | 600 machines would meet the hub's rate limit. |
| Refuse a member with another hub | Unchanged | The odd one may be the first or the coordinator, and a site could not change its hub one node at a time. |
| Share an answer once two members have had the same | Twice as many | Two nodes with the same mistake pass, and a bad setting usually reaches several. Every crowd waits for the slower of two lookups. |
| Share only among members with the same hub address | Unchanged | It misses one address that leads to two hubs. |

The chosen rule needs no majority to keep answers apart, so it holds when the odd member coordinates, when it is the only
other node, and when most of the site is wrong. The proxy counts as part of the address. The case that it misses is
reported when two lookups of a commit differ, and is in docs/reference/limits.md.

## A peer's list proves nothing

The list that went along with a lookup is now ignored. A node reuses only a list that it read from the hub itself, with the
same token, within the last minute. A late asker's lookup of a known branch is therefore two requests, where it was one. Each
answer is announced to the site as a sum, so a false list is forgotten even on nodes that never ask.

For a listing of 40 pages that is 41 requests and all their time, for every late asker. Three cures were compared by
reasoning. Handing on any member's list would let one machine with a wrong DNS entry poison a minute of lookups instead of
five seconds. Asking for the digests with the commit (`blobs=true`) needs no trust, but mirrors may not have it, and it has
no pages. So the coordinator hands a list on only after two members have read the same one, and for a minute. Four late
askers in turn now list a commit twice, where they listed it four times.

At first the node reused its list across tokens. The security tests caught that: a stranger's refusal for a gated repository
then named a file from another user's listing.

## Other sites

Sites may reach one hub by different addresses, so addresses say nothing between sites. Each site answers a recall for
the hub that most of its members use, which keeps one odd member's memory at home. Always preferring this site's memory
would be safer still. But a site that has lost its link to the hub would then never learn of a release that the other sites
have, and that is what the recall between sites is for. So another site's newer commit wins if at least two members there
use its hub, and a site of one member is believed only when nobody here remembers anything.

That left a site whose only member has the wrong hub unnamed and, at times, believed. So coordinators also exchange the sums
of their hubs' answers. Two sums for one commit are proof that the hubs differ, whatever their addresses.
