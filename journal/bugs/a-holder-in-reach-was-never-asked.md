# A holder in reach was never asked

Found by: an independent test of stalls and the origin bound.

**How it showed.** Thirty holders of a file were behind a cut between two racks, and one was not. Askers waited for `--give-up-after`, and took a second copy from the origin.

**The cause.** The coordinator introduces only eight of a file's stored copies, and never tried others.

**The fix.** A member that has had nothing from those for two seconds is sent, with each report, to another stored copy in each of two racks, at random.

**Other places checked.** Other sites were also told of a fixed few, which is a bug of its own.

**The tests.** `TestAStarvedMemberIsToldOfEveryStoredCopyInTime`.

**Considered.** Replacing suspects eight at a time takes `--dead-after` for each eight. Counting all copies as holders would have a machine that reaches none of them suspect each in turn before it could go on.
