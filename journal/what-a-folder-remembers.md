# What a folder remembers

2027-01-05

A pull of a new revision into the same folder left the old one's files beside it, with exit 0 and no word. A loader
that finds both `pytorch_model.bin` and `model.safetensors` may take either. To name such files, and to remove them
safely, a pull must know which files earlier pulls put there.

| Option | Verdict |
|---|---|
| Name everything that the listing lacks | Needs no record, but cannot tell a leftover from the user's own work, so it could never prune. Kept as the fallback for a folder that has no record. |
| Ask the node for earlier listings | It forgets them on `rm` and `gc`, and another machine may have filled the folder. |
| Files under `.cache/` in the folder | My first choice, since identifiers skip that name. But scripts and checkers that walk the folder expect exactly the repository's files, and ours do too. |
| Files in the user's home | Lost with every container, and when the folder is moved. |
| **An extended attribute of the folder** | Chosen. It is invisible, follows the folder, is replaced atomically, and is made durable by a sync that the pull does anyway. |

ext4 has 4 KiB for a folder's attributes, which holds about 70 files after compression, and some filesystems have no
attributes. The record then went to the user's home, and [now goes to a file in the folder](bugs/a-record-that-another-user-could-not-see.md).

The record is written before the first file, so a killed pull is covered. It is named for its content, so pulls of
different files into one folder need no lock. It holds each file's key, so a later pull can also learn from it what a
file should be.

Pruning hashes each file first. Comparing times would be faster, but a hard link's change time moves whenever anyone
else links it, a modification time can be put back, and the mistake would delete someone's fine-tuned weights.

The hub's cache needs no record: a blob is named for its digest, and revisions do not mix. There the danger was that a
snapshot still being filled has no ref yet, and looks like an old one. Pulls hold a shared lock, and pruning steps aside
unless it gets an exclusive one. The hub's own clients do not take that lock.
