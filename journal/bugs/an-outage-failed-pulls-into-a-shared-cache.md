# An outage failed pulls into a shared cache

Found by: the recorded check of the promises, run after the fix that caused it.

**How it showed.** Two sites shared a hub cache, and the hub failed for one. Pulls there exited 8: "may have moved on, and the cache has another commit of it".

**Cause.** Their remembered commit [could not be ordered](a-cache-that-kept-an-older-main.md) against the ref, so they started over until they ran out of tries. The ref's later date would have settled it,
but was not believed, since [a copy gives a ref a late date too](a-copied-cache-kept-an-older-main.md).

**Fix.** A date that Kettle sets ends in 777 microseconds. If such a date is over five seconds after the remembered listing, the ref stays, and the pull succeeds. A copy, or a filesystem with coarse times, loses the mark, and
the pull then asks the fleet as before. Comparing the file's change time was weighed, but `chown` moves that. A lookup of the ref's commit no longer makes the pull start over, and running out of tries is exit 5.

**Other places checked.** A machine whose clock is ahead dates its ref too late. In an outage that ref is kept, with a note, until the hub answers.

**Test.** The row for another site's answer in `TestAfterAPullItsRefNamesThatCommitOrALaterOne`.
