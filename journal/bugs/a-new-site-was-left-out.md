# A site that the coordinator did not name yet was left out

Found by: an independent test of b7b3db12.

2027-01-10

While a new `remote` was being rolled into the settings, a machine that had it asked a coordinator that did not. The coordinator's "all sites have answered" was taken at its word, so a tag or an identifier of the new site was denied with exit 3, and `prefetch --all` exited 0 without the site.

The coordinator's reply now lists the sites that it asked. The asker counts each site that only it names as silent, for tags, whole and short identifiers, and the console's jobs. A coordinator of an earlier release lists none, and is believed as before.

Cost: a denied identifier makes one more call to the coordinator on a machine with remotes. `TestASiteThatTheCoordinatorDoesNotNameDoesNotAnswer` and `TestASiteThatTheCoordinatorDoesNotNameIsWaitedFor` show it.
