# A named file was dropped

Found by: an independent test of the clients.

**How it showed.** `download REPO config.json model.safetensors --include '*.json'` exited 0 without the weights.

**Cause.** The filter took what both the names and the patterns chose.

**Fix.** A file that is named is always chosen, as by `hf download`. Patterns still choose within a folder that is named.

**Other places checked.** `path`, `run` and `--dry-run` use the same filter.

**Test.** `TestANamedFileIsDeliveredWhateverThePatterns`.
