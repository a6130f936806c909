# A unit that assumed too much

Found by: the independent review of 068da50.

**How it showed.** On a minimal Debian under systemd, `systemctl reload kettle` failed. `Documentation=` named a file that was not there. A data
folder under `/home` could not be used, even with `ReadWritePaths=`. The Slurm guide's settings repeated `keep-free`, which TOML refuses, and
left the daemon no right to write to its folder.

**Cause.** The unit ran `/bin/kill`, which is in procps. The guides are installed one folder deeper. `ProtectHome=yes` hides `/home` in a way
that `ReadWritePaths=` cannot undo. The guide had not been followed on the package.

**Fix.** The unit uses the shell's `kill`, the right path, and `ProtectHome=read-only`. The guide gives every step.

**Cost.** The daemon can read those files under `/home` that every user can.

**Tests.** `TestThePackagesNameOnlyWhatTheyInstall`, `TestTheUnitCanBeGivenADataFolderUnderHome` and `TestTheSlurmGuideSetsUpThePackage`. The last two
apply systemd's documented rules to the unit. Under a real systemd, it was checked by hand in a container.
