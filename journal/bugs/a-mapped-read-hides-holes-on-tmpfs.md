# A mapped read hides holes on tmpfs

Found by: an independent test. It is still open.

2027-01-10

A `model.safetensors` on tmpfs was preallocated, a quarter filled, and then read through a mapping. `publish --keep 1` retired the last whole step.

**Cause.** On tmpfs a read fault allocates the page, so `SEEK_HOLE` finds nothing, and there are no extents to ask about. The file is then the same as one whose zeros were written.

**No fix has been tried.** Only the content is left to judge by, such as a long run of zeros among the pieces' hashes. That would also catch a dense copy, but would take tensors that are rightly zero for unfinished.

**Test.** `TestHolesOnTmpfsOutlastAMappedRead`, which is expected to fail.
