# `lost-pins` outlasted the conversion that had needed it

Found by: a reading of the code.

2027-01-09

**How it showed.** If a disk failed reads during a conversion, everything was kept under `lost-pins`. That stayed, with its warning, after a later start had converted every record.

**Cause.** The stand-in was passed on with the entries that could not be saved, and was saved with them once the disk worked.

**Fix.** It is never saved. Each start converts again until that succeeds, and makes its own stand-in if it needs one.

**Other places checked.** The stand-in for a record of pins that is really damaged is still saved.

**Cost.** None.

**Test.** `TestTheStandInOfAFailedConversionEndsWithItsRun`.
