# Reinstalled machines never ended a secession

Found by: an independent test of b7b3db12.

2027-01-10

**Open.** Five machines of eight were drained and reinstalled, while one of the rest rebooted and one got a new disk. With all eight up, `drain --undo` waited until somebody ran `give-up`.

The group that went on awaits a number of former members, and a wiped machine never counts as one. Ending the secession once every listed address is present would be wrong where addresses are reused: the former machines may be running behind a cut, and a denial or an undo would then be a wrong answer. No other fix has been tried. The wait is loud, and its message names `give-up`.

`TestASecessionEndsOnceEveryMissingMachineIsBackWithANewDisk` shows it, as an expected failure.
