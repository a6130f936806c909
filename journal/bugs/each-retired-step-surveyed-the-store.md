# Each retired step surveyed the whole store

Found by: an independent test of b7b3db12.

**How it showed.** Beside a data set of 100,000 files, a step of 1 MiB with `--keep 1` cost 13 s of CPU, and the trainer waited up to 23 s. Retiring 3,000 tags took 48 s, and held up other publishes for 21 s.

**The cause.** A retired step was removed by a general `rm`. That surveys the store twice, decodes every listing twice, and searches all releases for each name.

**The fix.** A discard takes a snapshot of only the step's files and the releases that share them, and then follows the same rules as `rm`. The catalog keeps four more bytes a file in memory, to find those releases without decoding the others.

**A wrong guess.** Once a survey no longer opened each packed file, I expected the rest to be cheap. A step still cost 12 s.

Retiring 3,000 tags then still held up another publish for 6 s, from [another cause](each-forgotten-listing-listed-every-copy.md).

**Test.** `TestADiscardLooksOnlyAtItsOwnFilesAndTheirSharers`.
