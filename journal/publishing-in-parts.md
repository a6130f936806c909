# A part lasts only as long as its command

2027-01-08

## The problem

With two ranks of `torch.distributed.checkpoint` on two machines, the first `publish` made half a checkpoint the latest, and the second was refused because the tag was taken for good.

## Options

Only the second was built. The first was worked through on paper.

**Each part is published by itself, and the last one joins them.** A rank's command could exit at once, and parts could come one after another. But:

- A trainer that crashes between two parts leaves one behind. It resumes from the step before, reaches the same tag with other weights, and its first part completes the old set.
  That binds a checkpoint which never existed, and workers load it. No expiry cures this, since a restart can be quicker than an honest rank.
- Exit 0 would call a part saved that may later expire.
- Every byte would be copied to a part's keeper, and again to the keepers of the whole.
- A run of 1,024 ranks would add 2,048 records a step to a table that every machine keeps for ever.

**The commands wait for each other.** They meet in a coordinator's memory, and the machine with part 1 then makes an ordinary publish, whose keepers fetch from all ranks at once. Exit 0 means what it always did,
the table gets one record, and a new coordinator needs only the next round of calls. Ranks meet at a barrier after each save anyway. The price is that a loop over the parts in one shell waits for ever, so the waiting command says that they must run together.

## What I missed at first

A rank that is killed leaves its `kettle` child running, and that orphan is just such a stale part. So a part also ends when the pipe that it prints to loses its reader.

An ordinary user may have only 32 additions under way, so the 33rd rank of a machine would have waited for the first 32, and they for it. A part now gives up its turn once it is stored.

A part whose machine has died is still listed for 10 s, and its replacement would have been refused as disagreeing. A refusal is now final only if the other part has been heard 2 s after the new one came.
Without that margin a test failed 4 times in 40, when the dead machine's last call was still under way.

A reviewer found two ways to leave ranks waiting for ever. A rank with only optimizer state was refused as empty, and of two parts that disagreed only the later failed.
Another saw that a run which restarted within those 10 s could still be joined with the dead part. My test had slept for exactly that long.
Requiring that every part be heard after the last arrival still failed once in 40, on a call that was under way. So each part now repeats a number that the coordinator draws when the last one arrives.
