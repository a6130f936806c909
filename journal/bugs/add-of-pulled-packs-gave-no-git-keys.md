# `add` of pulled packs spared no download

Found by: an independent test of b7b3db12.

**How it showed.** A machine pulled many small files and added them. The hub's repository with those files was then downloaded in full.

**The cause.** The import accepted any file that was in a pack, but only an imported pack gives its files the git keys by which the hub lists them.

**The fix.** A file counts as imported only with that twin. The same pack is renamed to `.added`, and a different one takes the files over.

**Test.** `TestAnAdditionOfPulledFilesGivesThemGitKeys`.
