# Reinstalled machines never ended a secession

Found by: an independent test of b7b3db12.

2027-01-10

**Open.** Five machines of eight were drained and reinstalled, while one of the rest rebooted and one got a new disk. With all eight up, `drain --undo` waited until somebody ran `give-up`.

The group that went on awaits a number of former members, and a wiped machine never counts as one. No rule can end that safely, because two histories look the same to every machine that answers:

| History | The former machines | What is required |
|---|---|---|
| Reinstalls | Are wiped, and back at their addresses | The site may deny identifiers. |
| Replacements during a cut | Have moved to other addresses with their disks, and run as a site there. New machines have their addresses and names. | It may not. |

Addresses, names and labels all pass to a replacement, as in a StatefulSet, and a reinstall draws a new `/etc/machine-id`. Only the operator knows which it was.

**What is fixed.** The wait was silent until a command met it. `status` now warns of the secession, and names `give-up` (`TestStatusWarnsOfASecessionThatNewDisksDoNotEnd`).

`TestASecessionEndsOnceEveryMissingMachineIsBackWithANewDisk` shows it, as an expected failure.
