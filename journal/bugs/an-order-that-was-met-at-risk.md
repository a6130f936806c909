# An order was met while a save could destroy its model

Found by: an independent test of the fix before it.

2027-01-09

**How it showed.** Root had pulled a model onto a disk with no reflinks and no room for a copy. `keep` counted the machine, nothing warned for five minutes, and a save over the delivery destroyed the model.
On the way, the order evicted cache for the first shards' copies, although the last could never fit.

**Cause.** One flag meant both "protect these files" and "the order is met". [The earlier fix](an-order-did-not-keep-a-held-model.md) needed the first, and got the second with it. Room for the copies was made file by file.

**Fix.** A version whose files are all stored is protected, and has its record. It is met only once they have inodes of their own, which is checked again at each start. Until then the order fails, says why, and is tried again without reading the files.
Room is made for all of a release's copies or for none.

**Other places checked.** `pin` and the collector's own rounds evicted in vain too, and now make room in the same way.

**Cost.** Such a machine counts as met up to a minute after the sharing has ended.

**What stays open.** `run` of an ordered model exits 6 on that disk. There is room for one inode, so the job gets that one or none, and root can write to any link that is not mounted read-only.

| Option | Why not |
|---|---|
| Lend the job the inode, and count the order as unmet meanwhile | `keep` has confirmed the copy by then, and the job can destroy it. That trades a refusal for a loss. |
| Fall back on `--mount` | A job that hands its path to Docker would read an empty folder, with no error. |
| A read-only mount that the whole machine sees | A killed job leaves it behind, and the daemon may not unmount it. |

None of these was built.

**Tests.** `TestAnOrderIsNotMetWhileADeliverySharesItsModel` and `TestCopiesThatCannotAllFitEvictNothing`. `TestAnOrderKeepsAHeldModelThatItCannotCopy` used to wait for the wrong answer, and now fails on it.
