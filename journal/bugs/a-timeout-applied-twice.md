# A timeout applied twice

Found by: the independent review of 068da50.

2027-01-05

`prefetch --timeout 20s` could run for nearly 40 s, because the listing and the files each got the whole timeout. They now share one.
With `--follow` each commit still gets its own. It costs nothing.

`TestAPrefetchHasOneTimeoutForItsListingAndItsFiles` shows it.
