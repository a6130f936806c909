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

## It still could while DNS failed

Found by: a reading of the code, and confirmed with a resolver of the test's own.

**How it showed.** When the registry's name did not resolve, a request went to a server on loopback that it had named. The registry itself can still be reached then, by a kept connection or through a proxy.

**Cause.** The guard was on only if the registry was known to be public, so a failed query turned it off. Behind a proxy with no DNS for outside names, it was always off.

**Fix.** It is off only if the registry is known to be internal, and that is asked only for a server that would otherwise be refused. A failed query is a passing error.
To refuse every name that does not resolve would end all such pulls behind a proxy. So there a name that DNS denies is taken for an outside one, over HTTPS alone.

**Other places checked.** A peer's link was already refused if its name did not resolve. Plain URLs and S3 are matched by name, with no query.

**Cost.** Behind a proxy, an ordinary user's pull needs the token service and the store in `--allow-origin` if DNS fails for them, as opposed to denying them, or if they are internal and the registry's name is unknown.

**Test.** `TestARegistryWhoseNameDoesNotResolveIsKeptFromInternalServers`.
