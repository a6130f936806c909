# A reload with a wrong address

Found by: the independent review of 068da50.

**How it showed.** A reload with a `listen` address that the machine lacks, or that another program has, ended the daemon.

**Cause.** Only the address's form was checked. The running node was ended, and the next could not listen.

**Fix.** A new address is listened on for a moment first, after a reload and after a name has been resolved again. If that fails, the
daemon logs it and keeps all its old settings.

**Test.** `TestAReloadWithAnAddressThatCannotBeUsedChangesNothing`.
