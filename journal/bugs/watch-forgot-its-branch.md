# What `watch` fetched was not remembered under its branch

Found by: an independent test of the clients

**How it showed.** In an outage a new `watch` waited, or went back to an older commit, though the machine had every file. A pin did not outlast the hub, and a registry that finds manifests only by tag gave exit 8.

**Cause.** It fetched by commit, so the node saved no listing for the branch.

**Fix.** It fetches by name, and checks afterwards that the result is new. That costs one more lookup for each version. It also gives the warning about a remembered listing under `-q`, as `path` does, and starts over when a branch is squashed.

**Elsewhere.** Orders and `prefetch` save under the name already.

**Test.** `TestWhatWatchGotIsRememberedUnderItsBranch`.
