# Uneven parts were called corrupt

Found by: an independent test of the origins.

**How it showed.** A sound S3 object in parts of 6, 5, 7 and 3 MiB was read several times, and exited 8.

**Cause.** A lookup asks for the first and the last part. If even parts would add up to the size, it takes them for even.

**Fix.** That is now only a first guess. A node whose copy fails such a checksum asks for every part's size, and checks again by those. The key stays, and the object is read once.

Asking at the lookup was the first plan. But 140 GB in parts of 8 MiB are 17,000 requests, for each machine with credentials of its own. Dropping the checksum after two equal reads would deliver
what a faulty proxy has cached.

**Other places checked.** Plain URLs use the same code. A store that has lost its record of such a file has nobody to ask, and fetches it again.

**Cost.** After a real flipped bit, each machine asks about that one object's parts in vain.

**Test.** `TestAnObjectInUnevenPartsIsHeldToThoseParts`.
