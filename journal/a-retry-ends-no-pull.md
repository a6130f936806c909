# A retry ends no pull

2027-01-10

`TestWeightsThatRootGaveAwayAreNotLinkedAgain` failed once in CI: the pull exited 7 with `permission denied` on the file's spare. The package passed when it was run again.

The site waits 8 s for a disk that cannot read a file, and then fetches the file again. Meanwhile the node retries the disk every half second, so a retry and the fetch begin at nearly the same moment.
A retry that found a piece which the fetch had just written counted that piece as gained, and reported the file through `load`. But `load` also ends a pull if something has been fetched for it
and some piece is unreadable. That rule is for fetched pieces that turn out unreadable. Here the unreadable pieces were the old ones, whose replacements had not arrived.

A retry now only reports. Opening, sealing and checking still end such a pull.

Counting only the pieces that the retry itself had held was the first idea. It leaves a window between a piece's write and its entry in the table, so it was not built.

| Retries every 2 ms, and a patience of 20 ms | Failures of that test |
|---|---|
| Before | 10 of 12 |
| After | 0 of 12 |

Those constants were changed by hand. With the ordinary timers, that test failed 6 of 90 runs before the fix, and 0 of 90 after.

`TestARetryOfTheDiskEndsNoPullThatIsReplacingTheFile` forces the overlap. Its disk holds a retry's first read until a new piece is written, and its origin stalls until that retry has ended.
It failed 5 of 5 runs with the fix undone, and passed 11 of 11 with the fix.

A second reading found no endless fetch: a retry reads only pieces that are aside already, so a fetched piece that is unreadable is still found by the seal, which calls `load`.
`load` is also called when room has been found for a repair (`room.go`), and has the same blind spot if some old pieces are still aside by then. No test tries that.
