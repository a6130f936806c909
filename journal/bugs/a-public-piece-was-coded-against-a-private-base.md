# A public piece was coded against a private base

Found by: an independent test of private delta bases.

2027-01-10

**How it showed.** A user with no token pulled a public file that guessed at private content. `pull --json` reported bytes saved only for a right guess. It took a planned tree, and another user's private pull on the same machines.

**The cause.** The bases on offer belong to a link, and a sender used the latest when it began an upload. A planned request can wait for its piece, and a private pull changed the offer meanwhile.

**The fix.** An offer of private bases applies only to the requests that follow it. An earlier request gets raw frames.
Using a private base only for files of the same owner was simpler, but would still leak for a file with two owners.

**The test.** `TestARequestThatWaitsIsNotCodedAgainstPrivateBasesThatCameLater`.
