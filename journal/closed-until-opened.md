# Imports are closed until they are opened

**The problem.** Four leaks in `add` had one cause: a file was stored as public, and each path had to remember to close it. An independent test found them on the real programs.

**The options.**

| | Why not |
|---|---|
| Close the files on each path that had forgotten to | A kill between storing and closing still leaves them open, as does the next path that forgets. |
| Import as `--private` does, and log that the file is anyone's | That syncs the log for each file, one at a time, and an addition can have 100,000. Every public addition would also close whenever the log is doubted. |
| An owner that is only in the file's mark, and can end | Chosen. |

**The design.** `importFiles` gives content that is new on the machine the owner `Unsettled` before its first byte is stored. No caller reads by that owner, and it travels with pieces as any other does.
The mark is made anyway, so this costs nothing. A command that has settled who may have the files takes the owner off, which costs one rename for each key and one sync for all.
An earlier release reads such a mark as that of a private file, so the format is unchanged.

**A wrong guess.** That the owner could simply be added. It made every evicted file of a private repository look private elsewhere, so that its listing no longer counted and `add` would have opened it.

**What it costs.** A pull that waits for a file which an `add` is just bringing gets it from that `add` only once the whole addition has succeeded. Until then it goes on with its origin.
