# A pull that another had overtaken left the marker beside a mix

Found by: an independent test of b7b3db12.

2027-01-10

A slow pull of one revision went on into a shared folder after a pull of the next had finished there and placed `_SUCCESS`. The slow pull put older files back, failed its last check, and left the marker. It had only removed the markers that it found at its start.

The first fix removed the pull's own marker paths before each change, and all of them if its last check failed. A test of that fix found three faults: a pull that had changed nothing took the marker from a whole folder, a pull with no marker of its own still left one, and pulls of one revision could take the marker from each other for a moment.

Now a pull looks for markers above each file before it changes that file, and hashes the file only after it has seen one. A file that has been replaced since the pull began makes it read its rivals' records for more marker paths. A failed last check removes only the markers that the pull made itself.

`TestAPullThatAnotherOvertakesLeavesAMarkerOnlyBesideAWholeRevision` shows it. Cost: one `lstat` for each marker above each file.
