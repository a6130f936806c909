# A pin without its files

**How it showed.** After an eviction, a repeated `pull` found the files in its folder and fetched nothing. `pin` then exited
0 with only `config.json` in the store.

**Cause.** `pin` was content if the node had any file of the release.

**Fix.** `pin` exits 5 and names what is missing. It still records the pin, which protects the rest, and the missing files as
soon as they arrive.

A release that was pulled in part on purpose, such as one quantisation of twenty, can still be pinned. The listing has a root
for each file that was ever delivered here, and only those are required, with any that was begun. The command says how many
files that is.

**Cost.** `pin NAME` means every version, so it now fails if an old one is partly evicted. `NAME@REV` chooses one.

**Tests.** `TestAPinFailsForWhatTheNodeLacks`.
