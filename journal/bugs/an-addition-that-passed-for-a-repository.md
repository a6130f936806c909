# An addition passed for a repository

Found by: an independent test of kept files.

2027-01-09

**How it showed.** A user added a folder with one file, `org/model`. `pin org/model --all` then exited 0, though that machine had nothing of the model. Root's `rm model.safetensors` ended every user's addition of a file of that name.

**The cause.** `ls` shows an addition by its first path, and names were compared with that text.

**The fix.** A name is read once, and compared with repositories and URLs as such. What has only an identifier goes only by that. The error for a path gives the identifier.

**Elsewhere.** `private-additions` and `(private)` could be imitated in the same way, and no longer can.

**The cost.** `rm model.gguf`, which the manual never offered, exits 3.

**The test.** `TestAnAdditionIsNotNamedByItsPath`.
