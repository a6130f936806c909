# A job that changed its user could not open its cache

Found by: a review of the known bugs.

2027-01-09

**How it showed.** Under `kettle run MODEL -- setpriv ...`, as in a container's entry point, the hub's client could not enter `HF_HUB_CACHE`.

**Cause.** The cache was closed whole, since the job may download private files into it.

**A fix that was undone.** Root's cache got mode 711, with a default ACL that closed the folders made later. An independent test showed two leaks, in every job of root's.
`.locks` listed the names of private repositories. And if a held repository turned private, any user could read the weights that the job then downloaded into its folder.
Under a umask of 027 it did not even work. Closing new files as well would close every copy that a job makes of one. An open cache under a secret name was rejected, since programs put such paths in their command lines.

**Test.** `TestAJobThatChangesItsUserCanOpenItsCache`, which is expected to fail.
