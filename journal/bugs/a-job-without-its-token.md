# A job waited for the hub although its files were held

Found by: an independent test of the clients.

2027-01-09

**How it showed.** In an outage, a job under `run --token T` took 30 s for each held private file.

**Cause.** The job's endpoint gives a private release only to the token that got it, and the job was never told that token.

**Fix.** A job with no token of its own gets it as `HF_TOKEN`. It could read it from its parent's command line already.

**What stays open.** A job that sends another token still waits. Going by the user at the other end of the connection would open the release to any proxy of that user, such as root's.

**Test.** `TestAJobIsGivenTheTokenOfItsHold`.

**Looked at again.** Going by whether the caller is a process of the job has the same flaw: the endpoint of a job within that job passes on any user's request. Remembering that the hub has served a token
proves nothing for a gated repository, whose card anybody may read. Neither was built.
