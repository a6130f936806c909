# An offline job was refused a right folder

Found by: an independent test of the fix for [an offline job's old `main`](an-offline-job-read-an-old-main.md). b7b3db12 does not have it.

2027-01-10

**How it showed.** Under `HF_HUB_OFFLINE=1 kettle run --stream`, `snapshot_download(local_dir=D)` raised "is not the file that this job holds", although `kettle pull --to D` had just filled D with that commit.

**Cause.** Such a job holds no weights to compare with. The hook believed only the notes of the hub's client, which `kettle pull` does not write.

**Fix.** The job's cache already lists every file of the commit with its digest. The hook hashes a file that the job does not hold. Kettle's own record of the folder would not do, since it says what a pull set out to deliver, and not what is there.

**The same mistake elsewhere.** A job with `--include` checked none of the files that it had left out, and so read old weights with exit 0. It now goes by the digests too.
A safetensors file that the commit lacks, such as the user's adapter, is refused only while some of the commit's own are missing from the folder.

**A gap in the fix.** At first a note of the held commit still passed a file unread. An independent test replaced the weights after the client had downloaded them, and the job read those with exit 0.
The note's time would not do either, since `rsync -t` keeps a file's date. So notes no longer count.

**Cost.** Each such call reads the weights once, to hash them. A commit with a file that has no digest has no such list, so there a job is refused the files that it does not hold.

**Test.** `TestAnOfflineJobGetsNoOlderCommitFromAFolderThatItsCodeNames`.
