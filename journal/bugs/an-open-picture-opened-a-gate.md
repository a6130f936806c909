# An open picture opened a gate

Found by: an independent test.

2027-01-10

**How it showed.** A gated repository had an open video, and closed files named `q1.md` or `license_plate_detector.bin`. Once a member had pulled it, a caller with no token got them.

**Cause.** The proof of access asked for the file that was least likely to be open, and for the largest. Both were the video, and the listing then opened every file.

**Fix.** In a commit of only cards and pictures, no file speaks for another. The caller must pass `auth-check`, or the hub must serve each file. With over 24 files and no `auth-check`, the caller gets only what the hub sends to that token.
A mirror that does not say what is gated is asked for a sample, since a public set of pictures must stay public.

**Rejected.** Ranking `license_plate_detector.bin` as weights. A hub may leave it open by that same prefix, and it would then vouch for the files beside it.

**Cost.** Up to 24 more requests in a lookup of such a commit.

**Test.** `TestAnOpenPictureProvesNoAccessToTheFilesBesideIt`.
