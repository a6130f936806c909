# A registry could name an internal server

Found by: a review of the limits against the promises.

2027-01-09

**How it showed.** A registry in `--allow-origin` could send an ordinary user's pull to any address, as its token service or its store of blobs.

**Cause.** Only the registry itself was checked against the list.

**Fix.** A registry with only public addresses is held to the rule for a link that a peer hands over: public HTTPS servers, the hub, or the list.
To demand the list for all would break every registry with a CDN. An internal registry is the operator's own, and usually keeps its blobs in an internal store.

**Other places checked.** A plain URL's redirects must stay on the list, and a signed request to S3 follows none.

**Cost.** Up to two more DNS queries for each request of such a pull.

**Test.** `TestOnlyAnOutsideRegistryIsKeptFromInternalServers`.
