# A purge of a mounted folder

Found by: an independent test of the packages.

**How it showed.** With a disk mounted at `/var/lib/kettle`, `dpkg --purge kettle` failed every time.

**The cause.** `postrm` ran `rm -rf` under `set -e`, and a mount point cannot be removed.

**The fix.** That failure counts only if something is left in the folder. No other script of the packages removes a folder.

**The test.** `TestTheDebianPackageUpgradesUnattendedAndKeepsTheSettings`.
