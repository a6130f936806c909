# A receipt for each promise

2027-01-10

## The problem

With `names/kept` deleted on both keepers while they were stopped, `gc --unused-for` right after the start removed every copy of a release whose tag was live.
Without its record a keeper looks like a worker that has cached the release, and the coordinator asks for a new keeper only after `--restart-grace`.

## Options

| Option | Verdict |
|---|---|
| Remove nothing of a live tag until the coordinator has been heard | Hearing it is not enough: its notice names a release only after the grace. Waiting that long would refuse pulls on every restarted worker whose cache is full of live steps. |
| Ask the coordinator for a release's keepers before each removal | A worker could then evict no live step during an outage, or while another site is cut off. |
| A second trace on the keeper's own disk | Chosen. It needs no peer, and changes nothing for a machine that keeps no release. |

The first two were judged from the code, and not built.

The trace is an empty file in `names/receipts`. At a start, a receipt without a record has the record rebuilt from the table and the catalog, before anything can be evicted.
Receipts are not synced, so a publish waits for no further sync. A stale receipt costs a spare copy, and a missing one is written at the next start, so older folders need no conversion.

It does not help if the receipts, the table or the catalog's listing are deleted too. That keeper counts as wiped.

## A second receipt, in the store

That last case was then reproduced, and [fixed](bugs/a-keeper-lost-its-record-and-its-receipt.md): a receipt also lies in the store, and has the binding.
