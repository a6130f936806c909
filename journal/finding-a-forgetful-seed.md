# Finding a seed that has forgotten its site

2027-01-04

Most of the simulation's last breaches of the origin bound were a seed that came back with an empty disk, founded a second
site and fetched its own copy. They were too rare to compare designs by, so I added schedules of only that kind
(`sim search --amnesia`). Of 10,000, 55 failed. The check was also hiding most of them: it excused a second site whenever
*some* member was out of reach, even if nine others could have told the seed. It now excuses one only if no running member
could reach it, and then 213 failed.

The seed itself can do nothing. Alone, with the other seeds refusing, it sees exactly what a first boot sees, and every node
may have the same `--join`. So either it waits longer, or the site finds it sooner.

| Design | Fail, of 10,000 | With no second site excused | A first boot with a seed down waits |
|---|---:|---:|---|
| As it was: the coordinator visits missing seeds | 213 | 354 | 0.6 s |
| A founder waits 2 s | 59 | 154 | 2 s |
| A founder waits 10 s | 17 | 45 | 10 s |
| Members visit too, and hand over the roster | 14 | 138 | 0.6 s |
| And every change of the roster is saved | 12 | 135 | 0.6 s |
| And the coordinator visits at every tick | 4 | 121 | 0.6 s |

The two waits were a changed constant, and were not committed. Waiting outlasts short cuts, which no search can, so it wins the
middle column. But it charges every first boot, and a longer cut beats any wait. An explicit command to found a site would end
the matter, but the same `--join` on every node must be enough. Whoever wants that certainty already has it: a seed that is not
in its own `--join` never founds.

So the site looks harder. The old design had two weak points. Only the coordinator looked, and it is often the node in trouble.
And being found taught the seed nothing until it had enrolled and had a beat. Now whoever meets a gathering node sends it the
roster, and from then on the majority rule does the rest. That replaced the roster in `Join`. In the schedules that I read of
those that are left, the cut mostly begins within a quarter of a second of the seed's start, before anyone has reached it.

I had two things wrong. I first saved the roster at once only when it had doubled, reasoning about majorities; but a node also
does not *wait* for a member that its disk lacks, and one such holder is enough. Saving every change is simpler, too. And my first
reminders passed on a founder's own guess, so that a seed that had never been started became a member and was awaited for ten
seconds: in 163 of 1,000 simultaneous first boots with a seed down. No check of the bound could see that. A mean wait that
rose from 2.74 s to 2.90 s did. A roster is now passed on only if it came from a disk, a reminder or with a term.

A third showed much later, in one schedule of 6,000 (41004767). A founder adds its seeds to its roster as a guess, and does not wait for
them. If the guess made up exactly for the member that its old disk lacked, the digests agreed, nobody reminded it, and it fetched
what that member held. Guessed seeds are now left out of the digest. Waiting for every silent seed would have been simpler, and would
cost each restart of a whole site a minute while one `--join` machine is off.
