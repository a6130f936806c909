# A backup without its modes

Found by: a tester of operations, on real daemons

**How it showed.** A data folder was restored from an archive that keeps no modes. The daemon started, and any user could read the private weights in its store.

**Cause.** The modes were set only when the folders were made.

**Fix.** As it starts, a node closes the content, the catalog and its other private records, and the holds of private releases, if they are open to its group or to all.

**Cost.** None.

**Test.** `TestADataFolderThatIsRestoredWithoutItsModesIsClosedAgain`.
