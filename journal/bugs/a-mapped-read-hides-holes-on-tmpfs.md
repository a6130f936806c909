# A mapped read hid holes on tmpfs

Found by: an independent test.

2027-01-10

**How it showed.** A `model.safetensors` on tmpfs was preallocated, a quarter filled, and then read through a mapping. `publish --keep 1` retired the last whole step.

**Cause.** On tmpfs a read fault allocates the page, so `SEEK_HOLE` finds nothing, and there are no extents to ask about. The file is then the same as one whose zeros were written.

**Fix.** Only the content is left to judge by. On tmpfs, a file with a page of zeros among 64 that are spread over it, its last included, is noted. A step with more such files than an older one does not retire that one.

These files have a count of their own. If they counted as holes, a model whose padded vocabulary gives zeros in every step would have excused real holes in that file, which were seen before.
Other filesystems keep the evidence, so zeros that were written there still count as filled.

**What no check can see.** A dense copy of an unfilled file on another filesystem, and filled holes in a file that rightly has pages of zeros in every step.

**Cost.** 64 reads of memory for each file. If a model on tmpfs rightly gains pages of zeros, as by pruning, the steps from before stay until `unpublish`, and each publish says so.

**Tests.** `TestHolesOnTmpfsOutlastAMappedRead`, which was expected to fail, `TestZerosInEveryStepExcuseNoHoles` and `TestZerosOnTmpfsRetireNoStepWithoutThem`.
