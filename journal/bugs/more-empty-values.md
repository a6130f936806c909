# An empty `--revision` or `--data` was dropped

Found by: an independent test of the fix for empty selectors.

2027-01-09

**How it showed.** `pull --revision "$UNSET"` delivered `main` with exit 0, and `drain --data ""` drained the default daemon.

**Cause.** [The earlier fix](an-empty-selector.md) went command by command.

**Fix.** Every command that has `--data`, `--revision`, `--repo-type`, `--to`, `--local-dir`, `--cache-dir` or `--output` refuses an empty value, from one list.

**Other places checked.** An empty `--include` matches nothing, and fails. An empty `--exclude` or `--token` widens nothing.

**Cost.** A script that passed an empty value to mean the default must leave the flag out.

**Test.** `bad_request.txtar`, in `internal/cli`.
