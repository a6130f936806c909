# A publisher had every file, and could not take over

Found by: an independent test of the core.

2027-01-09

**How it showed.** A spot machine published a release, and both keepers lost their disks. Pulls timed out, even on the publisher. `ls` there showed the files as unlisted, and `rm NAME --all` missed them.

**Cause.** Only making a copy saved the list of files, and a publisher that is no keeper makes none.

**Fix.** A publish that succeeds saves the list. The files are then cache like those of any pull.

**Other places checked.** The publisher of a part has no whole release, and its files stay unlisted cache.

**Cost.** One write to the catalog for each publish.

**Test.** `TestAPublisherThatIsNoKeeperKnowsWhatItHas`.
