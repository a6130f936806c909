# An exporter crashed on a file that it had yet to open

Found by: an independent test. b7b3db12 has it too.

Five holders in one rack served a release of 130 files, with few descriptors, so that opens queued. Three or four of them died of a nil pointer, one after another, in three runs of four.

The coordinator's `Export` makes a holder open a file, and marks the holder as its exporter at once. Until the file was loaded it had no set of pieces, and the search for pieces that have yet to leave the rack read that set.
Each death had the next holder appointed. The search now skips a file that is not loaded.

`TestAnExporterServesOtherFilesWhileOneIsBeingOpened` panics without the fix.
