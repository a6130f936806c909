# A whole download ran past its last needed piece

Found by: the simulation, with helpers.

2027-01-09

**How it showed.** A hub ignored `Range`, and a node lacked only early pieces of a file. The response went on to the end, beside an audit of the completed file, and passed the bound.

**Cause.** A lease was broken off if peers completed the file, and not if it did so itself.

**Fix.** A lease on a whole file ends once a piece before the last has completed it.

**Other places checked.** A lease on a range covers only pieces that the site lacks.

**Cost.** The connection is not reused.

**Test.** `TestAWholeDownloadEndsAtItsLastNeededPiece`.
