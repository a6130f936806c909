# When memory stands in for the hub

2027-01-05

## The problem

Black-box tests on real processes found three ways to get an old commit, with exit 0, from a healthy hub.

1. After one outage of 3 s, a site kept delivering the old commit for as long as anyone asked. The question kept its last
   error, so each new asker started a recall at once. Memory answers in a millisecond and the hub in 80, and the first
   answer cancelled the lookup, so nothing ever cleared the error.
2. A listing of 70 pages at 0.2 s each never ended. After 6 s memory answered, and that cancelled it too.
3. One listing dated 30 days ahead outranked every later one.

The invariant that failed in the first two is that memory stands in only while the hub is failing *now*.

## What we chose

An error belongs to the wait in which it happened. A new wait gets an attempt of its own, unless the backoff (2 s at most)
or a `Retry-After` is still running. Only a 429 may put that attempt off for more than 5 s. The agent reports progress as
bytes arrive, and both the 6 s of patience and the second agent now count from the last progress. A remembered answer
no longer cancels the lookup: its result is saved and announced when it comes.

A longer fixed patience was not built. Any constant fails for some repository, and it would slow every real outage.

Waiting for long listings opened another gap: whoever joins a lookup of 14 s gets the commit of 14 s ago. So a listing
that took over 5 s is followed by another look at the branch, which is one request if it has not moved.

## Clocks

We considered three ways to order remembered commits. Only the chosen combination was built.

| Option | Why it is not enough alone |
|---|---|
| Ages in place of dates | A clock that is stepped back after the lookup makes the same mistake, and old records have dates. |
| The hub's `Date` header | It is one clock for all nodes, but it can be wrong too, and it does not mend records already on disk. |
| Each answer of the hub demotes the branch's other commits on every member | It needs no clock, but misses members that are away. |

We use the last two, and rank a date that is over an hour ahead last. The demotion is the same `Correction` message that
removes false file lists. It costs one small message for each member, once a minute at most for a revision in use.

## Wrong guesses

- Announcing an unchanged answer once a minute seemed enough. The test that restarts a node with a false list on its disk
  showed that it waited for the next announcement, so members that have joined since the last one are now told at once.
- The coordinator's own time cannot be compared with a listing's date, because it stops while the process is paused.

## One machine's failure is not an outage

A machine with no route to the hub was given remembered listings while the hub answered everyone else. So any token got a repository
that had turned private. A random trial and an independent check each found a way to that.

- A helper's refusal counted as a failure of the hub, and started a search of memory. It now only sends the asker to try for itself.
- After such a refusal, a listing that is remembered as public is no answer. I took that for the whole cure, and the check still failed.
- The search began after three seconds, before the site had found out that the asker was cut off, so no helper had been asked at all.
  Memory now waits for a helper while the hub answers other members, for at most the six seconds that any silent lookup gets.

With all three, a made-up token was refused in five runs of five. A token that once had a private release is still served there until
another machine is refused with it, since a token never leaves its machine. Ending that would end the use of gateways for private releases.
