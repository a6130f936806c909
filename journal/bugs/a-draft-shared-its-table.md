# A closed draft shared its table with the real file

Found by: a review, in one run of `internal/node` under the race detector.

2027-01-10

**Cause.** The file under the real key took over the draft's table of pieces by its pointer. An upload of the closed draft could still look at that table, under the draft's lock, while the new file changed it under its own.
The upload then failed on the closed descriptor, so no wrong byte was sent. But the race fails every test that is running.

**Fix.** The heir takes a copy.

**Test.** `TestAClosedDraftSharesNoTableWithItsHeir`.
