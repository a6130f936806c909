# Operators' commands at 10,000 machines, and one way to ask

Kettle asks many machines at once in four ways: commands (`nodes`, `pin --all`), prefetch orders, recalls of listings, and searches for names.
A review proposed one `Call` and `Reply` for all four. Reading them side by side, to do that, showed three faults of scale. Those were fixed, and the four ways were left.

## The faults

| Fault | How it was found | Fix | Gain by itself |
|---|---|---|---|
| The issuer of a command went over all recipients after each reply. | Reading | Read the waiting replies first. | 2.83 s to 0.09 s of the issuer's time at 10,000, in `BenchmarkACommandToTenThousand` |
| A machine that was at work on a command kept one of the issuer's 64 places for a second. | `pin --all` took 53.8 s on 10,003 real daemons. | A machine says at once that it has begun. | An action of 5 s on 3,000 machines: 51 s to under 7, on a simulated clock. The real `pin --all` fell only to 32.6 s, and the rest has not been traced. |
| A prefetch learnt of its end from the next round of polls, at 500 machines a second: up to 20 s late at 10,000. | Reading | A member says when its job ends, and the last one starts a round. | Up to 6 s to under 1 at 3,000, on a simulated clock |

For the last, the coordinator could have sent the statuses that it already had, and saved that round. But some would be 20 s old, and exit 0 means
that every machine has its copy now. Predicting the end from the machines' rates needed no new message, but is a guess.

## Why there are still four

No common mechanism was built, so this is a judgement from reading and not a measurement.

| | Who chooses the machines | Who gathers | If a request comes late | Size of a reply |
|---|---|---|---|---|
| Command | The issuer, once | The issuer | It must not run, so each machine first sends a stamp | Up to 1 MiB, so 64 at a time |
| Prefetch | The coordinator, in each round, so that newcomers join | The coordinator | It is harmless | A few bytes, for hours |
| Recall | All | The coordinator, which weighs the answers, once for all askers | Its age counts against access | A listing, as a parcel |
| Search | The keepers, and then all | The coordinator, off the loop, since it hashes | It is harmless | A listing, as a parcel |

What they share is the table that sends a reply back the way its request came, about 60 lines. Everything in the other columns would become an
option of the one mechanism. The cost that the four did have in common was their own links, and those [now run inside the session](names-inside-sessions.md).
