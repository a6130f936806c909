# An ambiguous start removed two additions

Found by: an independent test of kept files.

2027-01-09

**How it showed.** `rm` of seven digits that began two identifiers exited 0, and deleted both additions.

**The cause.** Each release was tested against the name by itself, so nothing saw that two matched.

**The fix.** A start must be that of one hash, among the versions, identifiers, parts and files on the machine. Otherwise the command exits 2.

**Elsewhere.** `NAME@START` is held to the same. With `--all`, each machine could have one match and all of them two, so the command first lists what the start means on the selected machines, and sends the whole version. Private releases show no version in that list, so for them only each machine's own check applies.

**The cost.** A command for other machines that is given a start asks them twice.

**The test.** `TestAnAmbiguousStartRemovesNothing`, `TestAStartThatMeansAnotherAdditionOnEachMachineRemovesNeither`.
