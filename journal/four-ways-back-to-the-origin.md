# Four ways back to the origin

2027-01-05

Outside testing of 7e69a4a found four faults in the coordinator. Each now has a written scenario in `lab/sim`, and the
numbers below are from those, before and after.

## A late joiner beside an idle holder

The lease table timed how long a fetched run took to reach a second member, but looked at that clock only while somebody
wanted the file. A run that was left over when the last asker went was minutes old when the next one came. Its holder then
counted as slow, and the site spent its slack on second copies. What the table remembers of a file now ends with the last
want, which also replaced the code that pruned it. The scenario went from 1.12 copies to 1.00, and real processes from 1.24 to 1.00.

My first two scenarios paused the coordinator, as the report did, and passed without the fix. The third has an asker that
cancels or is paused. The paused one needed a line of its own, since a silent member still wants the file.

## A seed that has long been off

A restarted coordinator gives each missing seed a vote, but does not wait for its report. It also sent that guess to its
members as part of the roster. They saved it and sent it back in a `Remind`, and it became a member that might hold
anything: a pull waited for `--dead-after`. Heartbeats now say which seeds are only presumed, and those are neither saved nor passed on.

I rejected two designs without a new field, on paper. Leaving presumed seeds out of heartbeats would let a successor count a
smaller quorum than its predecessor. Ignoring a `Remind` for seeds that this node has seen die would trust an old disk.

## A lender that cannot find its borrower

A new coordinator knew another site only by its seeds. If those were gone, it fetched the lent pieces again after
`--dead-after`: 1.50 copies and 62 s. Yet that site's coordinator was polling it every second. It now dials back whoever polled it.
The random schedule that first showed this (`--helpers`, 5062) already passed at 7e69a4a, as did seeds 1 to 10,000, so I wrote
the scenario by hand. Two sites that both lose their seeds and their coordinators still cannot find each other.

## A lender with a wrong mirror

Only the digest can say who was wrong. An audit that finds a difference cannot, since the auditor's own hub may be the bad
one. So a member reports which pieces changed between the doubt and the seal, and the coordinator blames the site that had
them from its own hub. One that only passed them on is not blamed.

| Two sites, one of which only lends | Before | Blame after the seal | And a pause from the first doubt |
|---|---:|---:|---:|
| Copies that both take of a release of 8 files | 2.54 | 2.54 | 1.54 |
| The wait for it | 129 s | 129 s | 87 s |

I had expected the blame alone to do most of it, but it saved nothing in that release. It is what saves the next one,
which costs 32 MiB instead of 81. The pause has a price: one flipped bit stops the pooling until that file is repaired.

## What the search found on the way

After these changes `--helpers` seed 815 broke the bound, through an older bug. The site does not count the pieces of a member
that its askers accuse. If that member was the only helper, it was sent for the same piece again and again: 133 copies
in a written scenario at 7e69a4a. No member now gets a lease on pieces that it has.

Of 10,000 schedules with `--helpers`, one still fails (7042, 1.32 copies). The lender's own link crawls for twice
`--dead-after`, so it gives the borrower up. I tried taking the pieces back once the borrower is heard again. That did not
save this schedule, and took a written one only from 1.34 copies to 1.31, so I left it out.
