# A reload that passed a mistake

Found by: an independent test of settings.

**How it showed.** With a mistake in a setting that needs a restart, a reload applied the rest and advised a restart, at which the daemon stayed down. `doctor` passed a bad
`publisher`, `log-level`, `log-format`, `metrics` or `allow-origin`.

**The cause.** A reload checked the merged settings, which had the old value of each such setting. And six settings were checked only where `serve` used them.

**The fix.** `Settings.DaemonAt` checks them all, and `serve`, `doctor` and a reload call it. A reload gives it the file as the next start would read it.

**A bug in the fix.** An independent test of it found that the daemon also called `DaemonAt` to follow changes of address. So once a publisher's account had been deleted, the machine
no longer rejoined after a move. That path now calls `Settings.Resolve`, and `TestAddressesAreResolvedThoughAPublishersAccountHasGone` shows it.

**The cost.** A reload looks up the seeds' names twice.

**The tests.** `TestAReloadRefusesWhatAStartWouldRefuse`, `TestTheCheckOfADaemonsSettingsCoversThemAll`.
