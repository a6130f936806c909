# Overtaken by a drain or an unpublish

Found by: the recorded check of the promises.

2027-01-06

Two false failures showed in recorded runs.

- A drain of the publisher's machine began during a `publish`. That bound its tag and then exited 2, which says that nothing happened. After the
  binding it now exits 5, and says that the tag is bound. `TestAPublishThatIsDrainedAfterItsTagIsBoundDoesNotPassForRefused` shows it.
- A machine that was cut off took an unpublished tag for the latest, and waited for its list of files. Once it was back, the pull exited 3 although other
  tags were live. A name without a tag is now resolved again. `TestANameWithoutATagOutlivesAnUnpublishOfItsLatest` shows it. A pull that has
  begun to download still fails if its tag is unpublished, and names that tag.

Neither costs anything.
