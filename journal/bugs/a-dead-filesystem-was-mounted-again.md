# A dead filesystem was mounted again

Found by: the author of the fixes for delivery, in one run of twelve.

**How it showed.** `TestManySmallFilesSurviveAPowerCutAsTheirCommandEnds` got an I/O error just after it had mounted its disk again.

**The cause.** The harness, and not Kettle. Other tests of that package make mount namespaces, which keep a copy of every mount. `mount -o loop` then finds the image's loop device still in use,
and mounts the filesystem that had been shut down. A shell script with one such namespace shows it every time.

**The fix.** `cutPower` mounts a copy of the image. The bytes, the workload and the checks are the same.
