# `add --url` refused a right file in even parts

Found by: an independent test of the fix for presigned objects in parts.

2027-01-10

A server that gives a multipart ETag and ignores `partNumber`, as a CDN does, now gets a guessed size of part. If the first guess was wrong, `add` passed on the error of its question about the parts, and so exited 8 before it had tried the other usual sizes. A pull dropped that error. `add` now does too, unless the error may pass.

`TestAFileInEvenPartsIsAddedThoughItsServerIgnoresPartNumbers` shows it.
