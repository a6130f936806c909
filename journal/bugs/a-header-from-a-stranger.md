# A header from a stranger

Found by: the independent review of 068da50.

**How it showed.** A stranger's repository listed the digest of a popular model, and served other bytes. While somebody
pulled it, the endpoint answered a range of the true repository's file with those bytes. Afterwards it refused the true
file's last bytes with 409 for a week.

**Cause.** A range within the first piece was sent as soon as that piece arrived, so that a look at a header would not cost
the whole file. The ledger kept a client from completing a file with a wrong start. But a client also acts on the header
itself, and a swarm is named by a digest that anyone can list.

**Fix.** No byte is sent before the seal. The ledger of headers and the swarm's haste for a first piece are gone. Trusting a
piece that came from the caller's own repository would still have let a flipped bit through.

**Cost.** Reading the header of a cold file now downloads the file. A client that reads every shard's header and then loads
the model waits no longer in all. One that only looks pays for the whole.

**Tests.** `TestAWrongHeaderNeverLeavesAndBarsNoRange`. It replaces two tests of the early header.
