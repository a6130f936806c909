# A holder's pause cut a download that had no room

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A node with a small store was passing a file on from its only holder. A pause of three seconds there cut the response.

**The cause.** A holder that is away was answered with 503, which a response that has begun cannot send.

**The fix.** Such a response tries again each second, [and keeps its client](a-response-that-fell-silent.md), until the holder is back or dead.

**The test.** `TestAResponseWithNoRoomWaitsForItsHolder`.
