# A HEAD reopened a private artifact's name

Found by: an independent test.

2027-01-10

**How it showed.** A registry answered a `HEAD` of a layer with no login, and refused the `GET`. After a stranger's refused pull, `ls` showed the name to all, and members waited out an outage.

**Cause.** With no login the lookup took a `HEAD`, on the grounds that a public listing opens no file. But that listing replaced the private one.

**Fix.** A name that is known to be private is public again only once a byte has come without a login. Doing that in every lookup would cost each public artifact a byte for each machine.

**Other places checked.** At S3 a `HEAD` needs the same right as a `GET`, and KMS and archives already take a byte. At a hub, the resolver's `HEAD` is how its own clients get the signed link.

**Test.** `TestAHEADDoesNotMakeAPrivateArtifactPublic`.
