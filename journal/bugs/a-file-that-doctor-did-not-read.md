# Doctor passed a file that the next start refused

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** With `--listen` as a flag and `quota = 500` in the file, every check was ok.

**The cause.** With no address, `doctor` replaced all settings by those that the daemon had recorded.

**The fix.** It also checks the file, with the daemon's address, site and key where the file has none.

**Elsewhere.** A relative `key-file` is not opened, since the daemon may start in another folder. A mistake that a flag overrides is reported too.

**The test.** `TestDoctorChecksTheFileOfADaemonWhoseAddressIsAFlag`.
