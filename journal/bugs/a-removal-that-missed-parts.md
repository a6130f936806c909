# `rm ID --all` left the weights on machines with part of the release

Found by: an independent test of the operator's tools.

2027-01-09

**How it showed.** It exited 0, while machines that had pulled all but the README kept everything.

**Cause.** A machine that lacks a file cannot work out the identifier, and so said that it had nothing.

**Fix.** The command first asks which commit the identifier is, and sends that too. `unpin` and `unhold` do the same. `pin` still fails on such a machine, which does lack the release.

**Cost.** Those commands ask twice when they are given an identifier. The commit goes without its name, which may be private.

**Then.** An independent test showed that it takes a selected machine with the whole release, and a first run removes those. So a run that fails now names the commit to use
(`TestAnUnfinishedRemovalByIdentifierNamesTheCommit`).

With no whole release left, the command still exited 3, and said that no machine had anything. So did `rm ID` on the machine with the part. Nothing in the fleet links the two then:
the identifier needs the piece hashes of every file, and the hub gives none. So `rm`, `unpin` and `unhold` no longer deny an identifier where they would have acted on a release
whose own is unknown. They exit 2, and ask for its name. The cost is that a mistyped identifier exits 2 instead of 3 there (`TestARemovalByIdentifierDeniesNoPartWhereNoMachineHasTheWhole`).

The bare commit [meant too much](an-identifier-that-meant-a-fork.md).

**Tests.** `TestARemovalByIdentifierReachesMachinesWithPartOfTheRelease` and `TestARemovalByIdentifierReachesMachinesWithPartOfAPrivateRelease`.
