# A lease is sent only after the successors know of it

2027-01-04

## The problem

`scenarios/faults/split-and-heal.toml` broke the origin bound in two runs out of three, at 1.359 times. The
coordinator was on the small side of the split. It takes 1.1 s to notice silence, and for that long it went on granting
leases to its own side, at the full rate of the link. The majority's new coordinator had a copy of the accounts from
before the split, saw those pieces as never fetched, and fetched them free of charge.

The baseline (`d29f215`) sent each update to the successors "in the same breath" as the leases, and I had thought that
as good as synchronous. It is, for a coordinator that dies. It is not for one that is cut off, which keeps running. The
loss is a second of the origin link, so it does not show on a large file, and passes the bound on a small one.

## The options

Only the last was built; the others fail on paper.

- **Notice sooner.** This shrinks the window without closing it, and costs false alarms.
- **Have the successor distrust everything** while the old coordinator may be running. Then a frozen coordinator stops
  the site for a minute once the slack is gone.
- **Confirm a majority before each grant.** That is a message to every member, several times a second.
- **Write ahead.** A lease stays a draft until all three successors have confirmed the accounts that include it.

## Why all three, and why no majority

If any successor is on the majority's side, the first in line there is one of them, and it has the accounts. If none
is, the new coordinator knows that it has no copy, and charges everything to the slack. Either way no byte is free twice.

One gap remained. A silent successor is replaced, and its replacement may be on the small side too and confirm at once.
So the majority that permits a grant must have been heard more recently than the silence that replaces a successor.

## The cost

One round trip inside the site for each lease, hidden by the seven others that are running: cold-60 measured 1.007 to
1.010 both before and after. A frozen successor now stops grants for a second, where before it cost nothing. The
failing scenario gave 1.047 afterwards, and the simulation holds the case.

## When a replica is slow

Drafts then pile up, and some are for the very member whose link has failed. They are now taken back when one of its leases is revoked.
Of 400 simulated runs with a throttled fetcher, 16 then cost over five seconds, where 58 had.

A successor counts drafts as fetched, and they can cover half of a file. If it cannot pay for them, it waits for the silent members.
Limiting drafts to half the slack broke the order among releases, since the link went to whichever had room, so that was not kept.
