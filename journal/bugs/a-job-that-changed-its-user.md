# A job that changed its user could not open its cache

Found by: a review of the known bugs.

2027-01-09

**How it showed.** Under `kettle run MODEL -- setpriv ...`, as in a container's entry point, the hub's client could not enter `HF_HUB_CACHE`.

**Cause.** The cache was closed whole, since the job may download private files into it.

**Fix.** Other users may pass through root's to the public releases that are held. A default ACL closes the folders that are made later, whatever the job's umask, and private releases stay closed.
A first attempt closed new files too, and so every copy that a job made of one. An open cache under a secret name was rejected, since programs put such paths in their command lines.

**Other places checked.** The held folder of a public release was open already. The file of the job's names stays closed.

**Cost.** Folders that root's job makes there have mode 744, which `cp -r` passes on. Another user who guesses a repository's name can tell whether the cache has it. The new user still cannot download into it. Without ACLs nothing changes.

**Test.** `TestAJobThatChangesItsUserCanOpenItsCache`.
