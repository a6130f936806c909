# What `verify` says

Found by: the independent review of 068da50.

**How it showed.** Once a neighbour's pull had met a bad piece of a pinned release, `verify` said "0 damaged". It also raised a few
alarms about sound files while `rm`, `gc` and restarts ran beside it.

**Cause.** It looked only at sealed files, and a file that has lost a piece is not sealed. For the alarms, it took every failure to
check for damage: a file that was waiting for its turn to be opened, or could not be opened, or whose hash a shutdown had ended. And it
excused a removed file only if that was absent afterwards, and not if it was still being deleted or was being pulled again.

**Fix.** A file that a pin needs, or that the node keeps, must be whole. The check runs in the file's own turn and opens the file itself,
so it has a verdict or an error. Each verification notes the files that are removed while it runs. There is no cost.

**Tests.** `TestVerifyNamesAPinnedFileThatIsNoLongerWhole`, `TestAFileThatIsRemovedAndPulledAgainDuringAVerifyIsNotCalledDamaged`,
`TestAVerifyThatCannotOpenAFileSaysSoAndCallsNothingDamaged`.
