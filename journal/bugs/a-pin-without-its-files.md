# A pin without its files

Found by: the independent review of 068da50.

**How it showed.** After an eviction, a repeated `pull` found the files in its folder and fetched nothing. `pin` then exited
0 with only `config.json` in the store.

**Cause.** `pin` was content if the node had any file of the release.

**Fix.** `pin` exits 5 and names what is missing. It still records the pin, which protects the rest, and the missing files as
soon as they arrive.

A release that was pulled in part on purpose, such as one quantisation of twenty, can still be pinned. The catalog notes every
file that a pull on this machine has chosen, and only those are required. The command says how many files that is. The first
attempt counted only the files that the node had delivered, and so missed weights that a pull had found in its folder.

**Cost.** `pin NAME` means every version, so it now fails if an old one is partly evicted. `NAME@REV` chooses one.

**Tests.** `TestAPinFailsForWhatTheNodeLacks`, `TestAPinRequiresTheFilesThatAPullFoundInItsFolder`.
