# A name that changes hands

Found by: the independent review of 068da50.

2027-01-05

**How it showed.** Somebody registered the name of a deleted private repository, listed its digests, and got its files. In the
same way a second S3 store, with a bucket of the same name, got a private object by listing its digest and then answering 503.

**The cause.** The owner of a private file was a name, and whoever had that name needed no proof. The catalog also kept one record
for both stores, since an `s3://` URL does not say which it is on. So the second store's caller was remembered beside the first
store's roots, which count as proof.

**The fix.** A listing has a *realm*: a hash of the hub's `_id` for the repository, or of the store's address. It is part of the
owner, and of a record's place in the catalog. A public listing with no realm is never the owner of a private file.
A random trial showed that this cost a sample when a repository was gated while its public listing was still in use, so a file that was
whole and public when the listing was taken needs none.

**The cost.** On a hub with no `_id`, a private repository that turns public serves one sample of each file that the site has. So does one whose files
were asked for singly while the API's quota was spent, since the hub's resolver gives no `_id`. On a hub that gives none at all, a
*private* repository is [known by its history](known-by-its-history.md).

**The tests.** `TestANameThatChangesHandsBringsNoFiles`, `TestClosingARepositoryCostsNoSample` and `TestSourcesOfOneNameShareNoRecord`.
The sample breaks the promise that a late joiner costs nothing, so `TestARepositoryThatTurnsPublicCostsALateJoinerNothing` is expected to fail. Without it,
anybody could have the files by making a public repository of the freed name.
