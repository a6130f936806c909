# A publish that hid an identifier

Found by: an independent test of the core.

2027-01-09

A machine had pinned a model from the hub. Somebody in another site published the same folder. While that site was cut off, a pull by identifier waited for ever, even on the machine with the pin.

An identifier that any tag had was looked for only as that tag's list of files, and the hub's list of the same content differs. Once the published list cannot be had, the catalogs are now searched
as well, with their usual checks of access, and the first to answer is used. Their failure is ignored, since the release is known to exist. A short identifier takes the same path. It costs nothing.

`TestAModelFromTheHubPullsByIdentifierThoughTheKeepersOfItsPublishedCopyAreOff` shows it.
