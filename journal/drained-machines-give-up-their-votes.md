# Drained machines give up their votes

2027-01-10

## The problem

Seven of ten machines were drained and switched off with no goodbye. The other three then downloaded nothing for ten minutes. And a drain was only in the coordinator's memory, so after a takeover
`pin --all` failed for the drained machine. Both were fixed once, and [the fixes were undone](bugs/drained-machines-that-undid-their-own-drain.md), for three reasons.

## What is different this time

| Why the first attempt failed | Now |
|---|---|
| The site forgot a drained machine, and denied what that added after an undo | Every machine that leaves [stays listed](bugs/a-drained-machine-was-forgotten.md), so nothing is denied. A drain decides only votes, and whether `--all` misses the machine. |
| Drained machines behind a cut reported an undo, counted as lasting again, and went on as the site | Only a coordinator with a majority takes a drain out of the directory. Drained machines without a vote are no part of a group that may go on. If they go on by number, the site counts as seceded, and an undo waits. |
| With one of three drained, two voters were left, and a crash of either stopped the site | Beside exactly two others, one drained machine keeps its vote. If no other lasting machine stays, all keep theirs. |

Treating a drained machine as a spot machine, as before, has no place for that third rule. Keeping at least three voters was the other candidate: with one machine left, two of three voters would be
drained, and switching them off would stall the site again. `TestASiteOutlivesItsDrainedMachinesAndAnyOneOther` tries one to four machines that stay.

## What failed on the way

- With 80 of 100 drained, losing 60 still stalled the site. The votes were right, but all 24 stewards were drained machines, so the survivors had only abridged rosters. Drained machines now come after the voters in line.
- A drained machine that had just been switched off failed `pin --all` for the minute until it counted as dead. It is now listed as gone as soon as it is silent.
- `drain` could exit before any other disk had heard of it. It now waits for that, for up to 5 s. It does not fail after that, since no kept file depends on it.

## The cost

A site whose only undrained machine crashes waits for it, as a site of spot machines does. A cut that lasts `--give-up-after`, with most machines on the drained side, costs a second copy.
