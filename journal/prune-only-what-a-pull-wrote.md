# Prune only what a pull wrote

2027-01-08

**The problem.** `--prune` could remove a file that somebody had also pulled singly. The single pull left a *memo* among the folder's attributes, but on ext4 only about thirty
fit. The rest went to that user's home, where another user's `--prune` did not look. A test with 100 single files lost the last one. Large records overflow in the same way.

**The first plan** was to move everything into `.cache/kettle/` in the folder, since identifiers skip `.cache`. It was dropped before it was built, on this evidence:

1. `huggingface_hub` 2.10.0 ignores only `.cache/huggingface` when it uploads, and forbids any other `.cache`. With one file in `.cache/kettle/`, `upload_folder` raised
   `ValueError: cannot update files under a '.cache/' folder`. So pull, fine-tune, upload would break.
2. The black-box workloads count every file under `--to`, and demand exactly the revision's. Users' scripts that walk a folder do the like.
3. The last release documents that the folder gains no file. It also refuses an S3 prefix that has such a file, and with `--to ~` the place is the default data folder.

| Option | Verdict |
|---|---|
| Files in `.cache/kettle/` | See above. |
| Files in `.cache/huggingface/kettle/` | Passes the upload, but not the scripts. |
| Attributes of empty subfolders | No file, and no limit on size. But 100,000 files would need about 1,500 subfolders, and a filesystem without attributes would still need the home. Not built. |
| **Mark what was there first** | Chosen. A release's own record says which files it found in place, and those are never pruned. A single pull then has nothing to say, so memos go. |

The wrong guess was that the record's place was the cause. The cause was that a release claimed files which it had not written, so that everybody else had to object in advance.

**Cost.** A file that is in place, has the right size and is in no record is hashed once before the pull. Files that another tool wrote are named, but not pruned, until a pull has
replaced them. Memos of the last release are still read. From another home, a record that is too large for the attributes is still not seen: its files are named and stay.

A separate change restores a pull's record as it goes, since a later revision's pull drops the entries of files that have not come yet.
