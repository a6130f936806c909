# A held file by its base name

Found by: a tester of the fix for [a hold that ignored its files](a-hold-that-ignored-its-files.md).

**How it showed.** `kettle path hf://ORG/NAME/sub/a.bin a.bin` exited 3, although `pull` succeeds with the same arguments.

**The cause.** A pull delivers such a file under its base name, and a hold keeps its path in the repository. Before that fix the name was ignored.

**Still open.** A hold could accept the base name if the address is a file's. That has not been tried.

**The test.** `TestPathTakesTheBaseNameOfAFilesAddress` is expected to fail.
