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

Those constants were changed by hand, so no test forces the overlap. With the real constants, the test meets it only rarely.
