# No build for macOS

Found by: a developer, who tried to compile a change for it.

**How it showed.** `go build ./cmd/kettle` failed for macOS. It had worked at 068da50.

**Cause.** The check that tells a data folder from its copy called Linux's `statx` from a file for every system, and nothing built for another.

**Fix.** The call is in the file for Linux. On macOS a file's birth counts as unknown, as on a Linux filesystem that does not record it.

**Cost.** None. Kettle is still only compiled for macOS, and has not been run there.

**Tests.** `TestTheCommandBuildsForMacOS`.
