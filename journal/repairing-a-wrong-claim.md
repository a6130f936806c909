# Finding the one wrong piece

2027-01-04

## The problem

A bit flips on its way from the origin. The fetcher hashes what it got, so the piece matches its claim everywhere, and
600 nodes learn only at the end that the whole does not match the hub's digest. The digest does not say where.

## The choice

In order of cost:

1. Each node hashes its own disk again, in case the fault is there.
2. If any node has sealed, here or in another site, a node takes its piece hashes, drops the pieces that differ, and
   gets those from sealed nodes. This costs the origin nothing, and needs no trust: the digest is checked again.
3. Otherwise one node gets an audit lease. It reads the file from the origin again in small batches, compares hashes,
   and stops at the first replacement that makes the file seal. Then the others are in case 2.

Case 3 costs half the file on average; `hub-flip-bit` measured 1.38 times in all. I had planned to refetch from the most
suspect fetcher first, and found nothing to rank them by: before the first wrong piece is found, all look alike.

Spreading the audit over the site, like any other work, would finish sooner on a fast link. But no node could then tell
when to stop without a round of sealing after each difference, and all leases in flight at that moment are wasted.

Nodes under repair ask only sealed neighbours. The others hold the same wrong piece, with a claim that it matches.

## What went wrong

An audit at first started from the first piece again whenever its node was lost. With that node struck repeatedly, one
flipped bit cost 2.49 times the file. The node now reports how far it has found no difference, and the next audit starts
there and goes round. Six runs of the same scenario then gave 1.79 to 1.93.
