# A voter that had moved

Found by: the recorded check of the promises.

2027-01-06

**How it showed.** A machine came back at a new address, and its site restarted within `--dead-after`. With every machine up, names waited for the old address until `kettle give-up`.

**The cause.** The electorate kept the old run while the roster had its silent address. But the disk now stood for the new run, so nothing could answer for the old one.

**The fix.** The step that admits a run drops the silent voter that its disk last voted as.

A tester found a shorter wait of the kind. When two machines of three had moved, the count waited `--dead-after` for the old address of the second. It now passes over an address whose disk is
known to be back (`TestASiteDoesNotWaitForTheOldAddressOfAMachineThatIsBack`).

**The cost.** None.

**Test.** `TestASiteOutlastsACrashJustAfterAMachineHasMoved`.
