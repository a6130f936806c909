# A login that was picked at random

Found by: an independent test of the clients and connectors.

2027-01-09

**How it showed.** An image pull secret had a login for each of three paths of one registry. Of 20 equal calls to mount a volume, 4 to 9 were refused.

**Cause.** The library cuts each name down to its host, in the order of a map. It does the same with the user's own `config.json` if no name is exactly the host, so commands had the bug too.

**Fix.** Kettle chooses the name itself, for both: the longest path that leads to the repository, as the kubelet does. A login with another path is the last resort, since Docker ignores paths and such files worked before.
A credential helper is still asked for the host.

**Cost.** A user who has a login for the host and one for the repository's path now sends the second. Only one login is tried, where the kubelet tries each that matches.

**Test.** `TestTheLoginWithTheLongestMatchingPathIsUsed`.
