# Which limits of access stay

Each limit in [security](../docs/reference/security.md) was read again, with two questions: does it break a promise, and does it leak under default settings? These do neither. They were judged from the code, and not reproduced.

| Limit | Why it stays |
|---|---|
| A range of a file that this node has not sealed is checked against a holder's piece hashes. | A holder gives those only for a file that it has sealed, and each block is checked against them. Wrong bytes need a member that lies, which can already give a false listing. No part can be checked against the SHA-256 of a whole. |
| On a mirror with no `_id`, a private copy of a repository's history under its name gets its files. | The default hub gives an `_id`. Elsewhere the copy answers every request as the first did, but for the bytes. Only a download for each token would tell, against the origin bound. |
| Access that is taken away in an outage lasts `--access-grace`. | Nothing can learn of it. The operator can set zero. |
| A refusal does not close another name or a shorter prefix. | Only in an outage, for a caller whom the origin let in under that very name within the grace. A refusal of one name says nothing of another. |
| A pull outlasts its presigned URL. | So does a download from the store itself. Each new pull is checked. |
| A URL with an unknown secret in its query is public to peers. | Only the operator can pull one by default. Other users get neither the URL nor the identifier, and the log has no query. Nothing tells a secret from `?download=true`, and the promise is that such files are public. |
| An allowed registry may name any token service and store. | None is allowed by default, and a user gets only bytes that match the digest that the registry listed. |
| Peers get a token's SHA-256. | The hub's tokens and AWS's keys are too long to guess. Any fingerprint that two members compute alike lets one test guesses at a weak password, and members have every private file already. |
| The endpoint has no TLS, and trusts a local proxy. | It is on loopback by default, and a relayed write has only its caller's token. |

**A URL's pieces are stored before its version is confirmed.** The response that brings them has the listed ETag, so this matters only for a server that writes a file in place. It shows nothing to anybody without access.

`TestNoWayLeadsToAPrivateFileWithoutAccess` tries each way in for each kind of private source, beside a caller who has access. `TestNoKindOfPrivateFileIsTheBaseOfAStrangersDelta` does so for deltas. Neither found a new leak.
