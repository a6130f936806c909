# One stray machine hid its site

Found by: an independent test of several sites.

**How it showed.** A coordinator was cut off from its own site, but not from another. That one went on asking only it, and could not pull what the rest published.

**The cause.** Both the polls for pieces and those for names moved on only from a node that was silent.

**The fix.** A coordinator with no majority says `Stray`, and its caller then asks the other known nodes in turn whom they follow. For names, a node that cannot speak for its site is called last, and its contacts no longer replace the list.

**Other places checked.** Searches, binds and commands go by the same two paths.

**The tests.** `TestAStrayCoordinatorDoesNotHideItsSite` and `TestANodeThatIsSilentOrCannotSpeakForItsSiteIsCalledLast`.

**Considered.** Simply dropping the stray would interrupt imports from a site that has really lost its majority, so the search uses a second link.
