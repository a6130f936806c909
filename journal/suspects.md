# A peer that gives nothing is a suspect, not an outcast

2027-01-04

## The problem

A holder that answers the coordinator, and gives a waiting node nothing for `--dead-after`, was shunned like one that
sends wrong bytes: refused for five minutes. But a cut between just those two nodes looks the same. When it healed, each
refused the other, and the origin sent the file again: 1.86 and 2.40 times in two simulated schedules. In the second, the
refusal itself made the other side wait out `--dead-after`, and shun back.

## The options

- **Shun for a shorter time.** A real liar then stops the site for another `--dead-after` each time it is forgiven. Not built.
- **Shun only a peer that answered on a piece link.** A cut that begins just after its answer still convicts it. Not built.
- **Accuse it, but go on asking.** The coordinator discounts it as before, and the first piece that it gives clears it.
  A liar gains nothing, since it could always restart the count by giving a piece. This is what we do. The accuser dials
  once a second by itself, because the coordinator introduces nobody who is accused.

## What else came out

Keeping a liar within reach broke a test. A node under repair took one neighbour's hashes, and the pieces from any sealed
neighbour. It took the wrong piece from the liar five times, and shunned its honest guide for it. That could happen before
too, until the liar was shunned. The pieces now come from the guide alone.

Another schedule, of 1.94 times, looked like a slow holder being taken for a silent one. I wrote a rule for that, and it
changed nothing. The holder had one rotten piece in each of four files, and its strikes had been added up, although a node
finds out about its disk one file at a time. Strikes are now counted by file. The rule for slow holders was dropped.

## Full disks, measured

With all 60 disks of a site filled before the first byte, each node in turn was given a lease and wasted a piece. A file of
32 MiB cost 1.52 times its size without the check for room, and 1.06 with it; `scenarios/audit/all-disks-full.toml` keeps
the case. Filling the disks at 2% or 90% showed no difference, because a node's pull then fails on a peer's piece first.
