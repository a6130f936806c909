# A majority is not a witness

2027-01-04

The simulation's check of the origin bound had grown excuses while it was being debugged: a whole copy if any
node joined or restarted during a cut, another for every fault during a repair, and another for a node with a
short roster. Read against the promise, most did not stand, since a live peer held the piece. With those
removed, and repairs excused by the lease rather than by the copy, 31 of 40,000 fresh schedules failed. Some
were the new check's own mistake, which forgot that a wrong piece has to be replaced.

Most of the rest had one cause. A coordinator trusted its accounts if a majority was present, on the argument
that any two majorities share a member who would know of a later term. But the shared member may have
restarted and forgotten, or the other side may have counted it out. Three special cases patched this in three
places. They are now one rule (today in `membership/coverage.go`): after a takeover, a freeze or a lost majority, only nodes
that ran throughout count, against the roster as it was. Saving terms on disk was the other way. It was not
built: it would put a sync in the path of leases, and a wiped disk would still need this rule.

My first version believed any report that arrived after the gap. Twice that was wrong. A frozen coordinator
reads on waking what was sent as it froze, and a healed cut delivers reports from before the cut. It also
let half a site vouch for three seconds, in which the other half can lease a good deal; it is now one silence.

The others were separate. The census is a report behind, so a piece stays paid for a moment after its holder
goes: without that, 209 of 300 aimed schedules fetch a tiny file's piece twice. A newcomer could tip a tie that
the far side of a cut had never heard of. One refused connection was taken as proof of ten seconds' absence.
Slack was spent afresh when every copy of the accounts was lost.

Waiting more could have made common faults slower. Over 300 combinations of site size, fault, victims and
length, three runs each, the mean wait was 8.622 s before these main changes and 8.622 s after, and none moved
by more than 0.2 s. What still fails is in [docs/design/simulation.md](../docs/design/simulation.md#what-it-still-finds).
