# An upload in one part

Found by: an independent test of the origins.

**How it showed.** An S3 object that was uploaded as a single part was delivered with a flipped bit.

**Cause.** An ETag that ends in `-1` was never used, since some stores mark a made-up one in that way.

**Fix.** It is used if the store answers for part 1, and gives no other checksum. A store that makes one up and also answers so now fails loudly, and the error names `KETTLE_S3_ETAGS=opaque`.

**Other places checked.** The object's plain URL is treated alike.

**Cost.** One more request for each such object, and one more download of those that are stored.

**Test.** `TestAnUploadInOnePartIsHeldToItsETag`.
