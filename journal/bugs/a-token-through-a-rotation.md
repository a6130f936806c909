# A token through a rotation

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** From the second step of a change of the fleet key, a private release could not be pulled by its identifier. A
refusal that one node heard under the new key also meant nothing to another that still used the old.

**The cause.** Nodes knew a token by its HMAC under the first key, so it became another token when that key changed.

**The fix.** The fingerprint is a plain SHA-256 of the token. Carrying a fingerprint for each key was considered, but once the old
key is deleted it only helps tokens that were used in between.

**The cost.** Somebody who has a node's data folder and not the key can test guesses at a token. The hub's tokens, cloud keys and
signatures are far too long for that. Private listings that an earlier build remembered must be pulled by name once more.

**The test.** `TestAccessOutlastsAChangeOfKey`.
