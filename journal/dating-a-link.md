# Dating a link

**The problem.** A hard link has its inode's date, which was that of the node's download. Weights that replaced others could therefore be older than what they replaced, and tools that go by dates
passed them over. A tester misled `aws s3 sync` and the hub's uploader that way. It needs no fault: on ext4, private weights that had been stored for 16 s came out 8 s older than their predecessors.

| Option | Result |
|---|---|
| Copy when a link would hide a change | 0.3.0 did that, and [it took five repairs](bugs/an-upload-kept-the-old-weights.md). It cost the weights' room twice, and still missed private weights, a full disk, an emptied folder, and a later pull that turned the copy into a link. |
| Refuse such a pull | Loud, but it refuses an everyday rollback. |
| The caller sets the date after it has linked | Only the inode's owner may, and the store would take it for a write. |
| **The node sets the date before it links** | Chosen. It costs one `futimes` for each linked file, and no room. All four missed cases are cured, and the copying is deleted. |

**Why it is safe.** A delivery gets a link only to an inode that has no other outside the store, no writer, and the change time that it had when it was verified. So at that moment the new date can hide no write.
Every delivery reads the file back anyway. An inode that is linked elsewhere already gets no second link, so that pull gets a copy, which has its own date.

**A wrong guess.** The earlier entry feared that this "touches every check of a stored file", and the plan was a synced ledger write for each link. Neither was needed. The date was never evidence that bytes are
right. It only lets a closed file be served without a fresh hash, and that mark is written when the file is closed. After a crash the mark is missing in any case.

**What did have to change.** Callers that are served together get one description of the file. The first link would have made it stale for the rest, and each would have started over, with three tries in all.
So a caller now compares the date only if it is about to place a link without a hash. Copies, and links that are there already, are hashed.

**Not built.** Recording the date under the file's own lock would have made every link wait for any check of that file, while holding the lock that all links share. The open file gets the new mark by an atomic store instead.
A second key of the same inode that is closed at that moment keeps the old mark, and pays one hash when it is next served.

Holds keep their old dates, since a hold's paths never have other content.
