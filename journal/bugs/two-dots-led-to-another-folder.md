# Two dots led to another folder

Found by: an independent test of the clients.

**How it showed.** In a folder that was entered by a symbolic link, `pull --to ../model` exited 0, left that folder as it was, and overwrote the weights in another.

**Cause.** `filepath.Abs` starts from `$PWD`, and removes `..` as text.

**Fix.** `vfs.Abs` goes up as the system does. It serves `--to`, `--cache-dir`, the hub's cache variables, `--data` and `--key-file`. A path without `..` keeps its spelling.

**Other places checked.** `add`, `publish` and `hash` pass their paths to the system unchanged.

**Test.** `TestTwoDotsLeadWhereTheyDoForEveryProgram`.
