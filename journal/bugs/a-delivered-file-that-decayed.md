# A delivered file that decayed

Found by: a review of the limits against the promises.

**How it showed.** A bit changed on the disk under a delivered file, with no write. The next pull into that folder exited 0, said "Verified", and left it.

**Cause.** A stamp whose inode, size and times matched was taken as proof of the bytes, so that a repeated pull read nothing. Decay moves no time.

**Fix.** A stamp now supplies only the hashes. Every pull drops the file from the page cache and hashes it, and asks the node for one that differs.
The stamp still tells the pull, at its end, whether the file was written to after that read. The boot's name in the stamp guarded against lost times
after a power cut, which the read covers, so it is gone. Older stamps are still read.

**Other places checked.** `keep`, which decides on a copy that is in place, had the same shortcut and has lost it. Small files, hard links that are
kept, and holds were always read. `--dry-run` still goes by the stamp, since it confirms nothing.

**Cost.** A repeated pull reads the release from the disk once. For four files of 1 GiB, pulled again by identifier into the same folder, the worst of three runs
went from 0.076 s to 1.12 s, and from 0.24 to 3.8 s of processor time. That was on an idle virtual machine with 32 AMD EPYC cores and ext4. A slower disk takes longer in proportion.

**Test.** `TestAFileIsReadWhateverItsStampSays`, which replaces `TestAStampFromBeforeARestartIsNoProof` and needs no restart to fail.
