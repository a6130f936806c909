# A proxy spoke for a store and a token service

Found by: an independent test of the clients.

2027-01-09

**How it showed.** One machine's proxy refused an S3 store, or a registry's token service. Half or more of the pulls of a machine with no proxy, which shared its lookups, exited 4.

**Cause.** Neither refusal was marked as one that a proxy could have given, so the coordinator passed it to all who waited.

**Fix.** It is marked unless it has the store's code, or the registry's list of errors. So is a store's 400, and its redirect.

**Other places checked.** The hub, plain URLs and a registry's own answers had the mark already.

**Cost.** A true refusal with no such words is asked for by up to eight machines.

**Test.** `TestARefusalThatAProxyCouldGiveDecidesNothingForOthers`.
