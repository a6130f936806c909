# A login for port 443

Found by: an independent test of the origins.

**How it showed.** After `docker login HOST:443`, a pull of `oci://HOST:443/...` sent no login, and exited 4.

**Cause.** The repository's name drops the usual port, and Docker saves a name as it was typed.

**Fix.** If there is no login for `HOST`, that for `HOST:443` is used.

**Other places checked.** Kubernetes pull secrets use the same code.

**Test.** `TestALoginThatNamesTheUsualPortIsFound`.
