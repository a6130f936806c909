# A small file's spare was dropped

Found by: a review, which ran one table of faults on packed files and on others.

**How it showed.** Cache of one piece could not be read, and a pull wanted it in vain. Once the disk read again, the next retry removed the file.

**The cause.** The pull had moved the data to the spare. A small file's claim is never on the disk, so the next opening put nothing aside unless the file was kept, and closed it as an empty download.

**The fix.** A small file that has a spare keeps its piece aside until the spare has been read. It costs nothing.

**Test.** `TestAReadErrorThatPassesCostsNoCache`.
