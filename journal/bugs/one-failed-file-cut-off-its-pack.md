# One failed file cut off the rest of its pack

Found by: CI under load, where `TestTroubleWithOneFileCostsNoOtherInItsPack` failed in 2 runs of 25.

2027-01-10

**The cause.** A failed file started the timer that cuts off a revoked lease. The pack's other requests were cut a second later, and the hub sent those files again.

**The fix.** Only the end of the lease starts that timer. A file that has come whole is also checked and kept if the cut comes at that moment.

**The tests.** `TestAFailedFileDoesNotCutOffTheOthersInItsPack` and `TestARevokedLeaseOnAPackEndsSoon`.
