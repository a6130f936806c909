# A pull that was overtaken

Found by: a tester of the fix for [pruning a later revision](pruning-a-later-revision.md).

**How it showed.** A slow pull was overtaken by one of a later revision into the same folder. It placed its last file, and exited 8, since another had been replaced. No later `--prune` removed or named that file.

**The cause.** The later pull drops from the earlier record each file that it lacks and that is not in the folder, also one that has yet to arrive. No record then has it.

**Still open.** A pull that fails could save its record again. That has not been tried.

**The test.** `TestPruneRemovesTheFilesOfAPullThatWasOvertaken` is expected to fail.
