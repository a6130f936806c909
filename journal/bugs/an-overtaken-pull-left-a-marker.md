# A pull that another had overtaken left the marker beside a mix

Found by: an independent test of b7b3db12.

2027-01-10

A slow pull of one revision went on into a shared folder after a pull of the next had finished there and placed `_SUCCESS`. The slow pull put older files back, failed its last check, and left the marker. It had only removed the markers that it found at its start.

Before a file's content changes, a pull now removes whichever of its own marker paths exist above that file. It does so again if its last check finds that the folder has changed. `TestAPullThatAnotherOvertakesLeavesNoMarkerBesideTheMix` shows it. Cost: one `lstat` for each marker above each file that changes.
