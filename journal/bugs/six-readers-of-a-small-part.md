# Six readers of a small part fetched the whole file

Found by: the project's own list of known issues.

2027-01-09

**How it showed.** Six machines read a fiftieth of a file from one holder, and each fetched all of it.

**The cause.** More than five readers were a crowd at once, on the guess that they would go on to read more.

**The fix.** Any number are a crowd only once they have together asked for more than the file, as the guide says.

**The cost.** A crowd that does read most of a file in ranges first takes up to one copy from its holder. [That was measured](../ranges-from-holders.md) at 24 s against 10 s, for twelve machines that each read a quarter.

**The test.** `TestManyReadersOfASmallPartNeedOnlyThat`.
