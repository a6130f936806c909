# Shares: a release that is larger than a machine

2027-01-10

A release in parts was kept like any other: whole, on the machine with part 1 and one more. Four parts of 40 MiB, on six machines with 128 MiB each, all exited 6. And every byte of every rank went through two machines' links.

## What has two keepers

| Option | Why, or why not |
|---|---|
| A hidden tag for each part, and a tag that lists them | Binding, lapsing and unpublishing would have to be atomic over many records. |
| Shares as a function of the list of files | The table would need only their number. But a share would mix several ranks' files, so both copies cross the network, and a rank needs room for its part beside its shares. |
| The division stored with the list, on the keepers | It has any size, but needs a search of its own, and is lost with them. |
| **The division in the publish's record, as runs of the sorted files** | It is bound with the tag, and every machine can tell what a share is from the list alone. |

A share is then a binding with a number, and has a key of its own. Placement, proposals, repair, trimming and drains go by that key, and needed almost no change. The new code is the division, and running one recruiter for each share.
Those that finish early go on renewing their keepers, whose proposals would otherwise lapse while the slowest share is copied.

Every node keeps every record for good, so a division has at most 64 shares and 512 runs. Ranks whose paths are more mixed than that get runs of equal size, which are right but not local.

Two publishes of the same files could have different divisions. A later one takes that of the live tag. If two race, both divisions are kept and repaired, which costs room and never a copy. A command plans its division with its nonce, so a restart cannot give one publish two.

## Placing 64 shares at once

Each asked the coordinator for the emptiest machine, and all would get the same answer, since no keeper has reported yet. Counting at the publisher would spread them, but each rank has to guess its second keeper alone, for [its draft](drafts.md).
So the site's machines form a ring for each name, and each share starts one machine further on. That needs no state, the rank and the publisher agree, and a share goes where it went last time, which is where its delta's base is.

## What it costs

A whole release is lost with one pair of machines. One in 64 shares is incomplete after the loss of any of 64 pairs, if both go before a copy is replaced. Racks still differ within each pair. Below 64 MiB nothing is gained for that risk, so such a release stays whole.

Each keeper has the whole list of files, since any of them must be able to answer for it. A machine is sent a long list once for all its shares, and only two are encoded at a time: 128 copies of a list of 150 MB would not fit in the publisher's memory.
It still crosses the publisher's link once for each machine.

## A long list

A publish from a spot machine never ended if its list took over a minute to reach each keeper: the first keeper's proposal lapsed while the second got the list, and so on in turn. The first is now renewed meanwhile.
Its test had used a list of one file on a slow link. The cure applies to lists that are long, so the test now has one.

## One order, and divisions that can be sent

A division counts files in the order of their paths' bytes, and `FilesOf` sorts whatever list it is given. The other order, that of the file tree, would have been as good, but every stored division was made by bytes.

A division was allowed 512 runs where it was made, and 400 bytes where it was received. Raising the second bound would keep each share on its rank's machine for more layouts. But a machine of the last release hangs up on a longer division,
and does not take its record for a publish, so the tag would be missing there during an upgrade. So the bound is 400 bytes everywhere, which is about 80 to 100 runs. Ranks whose paths alternate more often get runs of equal size, and as many as fit: 44 for a million files.
That costs such a release one more crossing of the network, and a rank's machine needs room for its part beside its shares.
