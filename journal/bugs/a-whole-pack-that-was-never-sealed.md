# A whole pack that was never sealed came again

Found by: an independent test of the fixes to packs.

**How it showed.** A pack's last file arrived during a clean stop. After the restart, the hub sent 780 of 780 files again for a machine that wanted some of them.

**The cause.** The start left a pack with claimed pieces to be resumed, and reported none of its files. Only a pull of that very pack would have sealed it.

**The fix.** The start seals and unpacks each pack that is whole, also one that was sealed and not yet unpacked. It costs a hash of each unfinished pack.

**Test.** `TestAStartStoresTheFilesOfAPackThatIsWhole`.
