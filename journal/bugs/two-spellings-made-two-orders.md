# Two spellings of one order stood side by side

Found by: an independent test of b7b3db12.

2027-01-10

`keep NAME@latest` did not replace `keep NAME`, nor `--host gpu-1` the order for `GPU-1`, nor `gpu=b|a` that for `gpu=a|b`. A lower `--newest` then freed nothing. An order's key hashes its spelling, and only `unkeep` compared meanings.

Stored keys cannot change, so a new order now takes the spelling of a standing one that means the same. `TestAnOrderInAnotherSpellingChangesTheTermsOfTheOneThatStands` shows it.
