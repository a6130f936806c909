# One arbiter for aliases and retirements

2027-01-10

## The problem

Each site's leader ordered its own moves and retirements. Between connected sites the two commands raced in about one try of twelve, and in a split the retirement always won. Either way a step that somebody had named `prod` was deleted.

## Between connected sites

Nothing here was timed; the options differ in what they get wrong.

| Option | Verdict |
|---|---|
| Move the alias back when its tag turns out to have ended | Workers see a move that failed, and a killed command takes nothing back. |
| Have every site spare the tag first, and then move | Sound whichever sites hear each other. But a killed command leaves a claim that needs an end of its own, and an earlier release's leader knows no claims. |
| **Let the first site that answers and has room decide both, as it does for new tags** | The leader's two rules exist already, so a site of an earlier release can be the arbiter. Moves at one moment in two sites no longer make a conflict either. |

## In a split

Retiring nothing while a site is silent fills the disks. So a retirement spares only what that site has heard of, and must know which tags those are.

| Option | Verdict |
|---|---|
| The coordinator remembers when the site last answered | A takeover forgets it, and spares more each time. Tags also travel by way of third sites. |
| Each site records what it has heard | That is a record for each tag and site, always. And a record that is missing proves nothing. |
| **Record the tags that are bound while a site is silent, and lift that when it answers** | Nothing is written while all sites answer. The record travels with the tag, so a site that gets the tag in a roundabout way knows that it must wait. |

## What is left

A link that carries calls in one direction only, or a cut that comes while a decided change waits seconds for the voters' disks, can still give the two commands different arbiters for a moment.
The alias then names a retired tag, its command says so if it knows, and the tag that it named before is spared.
