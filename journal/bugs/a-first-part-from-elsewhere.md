# A first part from elsewhere

Found by: the recorded check of the promises.

**How it showed.** A download by a branch's name began on one machine, under another token, or in a job whose daemon did not answer. The branch moved, and the
resume got the new version's tail, since the machine had no record of the old one.

**The cause.** Only the ledgers of one machine were asked. But whoever sent the first part had looked the branch up, and still has that listing.

**The fix.** Before a resume, the fleet is asked whether the branch had an earlier version of that file. If so it gets 409. A file that has never changed is
resumed anywhere, which [an earlier cure](a-resume-that-did-not-start-over.md) did not allow. If the machine has sent the present version, the download has probably begun there, so only
a version of the last week counts. Nor does a later version count then, so a job is not disturbed by a branch that moves on.

A tester found that a listing is gone after `rm`, and that none is saved while the API's quota is spent. So each machine also searches its endpoint's ledger
(`TestAnotherMachinesEndpointKnowsWhatNoListingDoes`).

**The cost.** One search for each file that is resumed, each 45 s, of up to 2.5 s while a machine is silent. For a week after a file has changed, an honest resume by
its branch is refused on every machine, and not only on those that sent both versions.

**The tests.** `TestNoResumeJoinsAVersionThatOnlyAListingRemembers` and `TestAnotherMachineKnowsWhatABranchHad`.

**What is left, and why.** The request is the same bytes whether its client has an old head, a new head or nothing, and HTTP gives the server no way to ask. So a server can
only refuse by what it knows of the file's past, and each refusal also hits the honest.

- If no machine that answers has seen the old version, the fleet is in the very state that it would be in had the file never changed. To refuse then is to refuse every resume,
  which was tried. Mirrors need not give a history. To wait for every machine would let one that is off stop all resumes.
- A closed range is how Parquet footers and tensors are read in place. To refuse those across the fleet would stop such readers for a week after each change.
- A job must work while its daemon does not answer.

`TestNoRangeJoinsWhatThisMachineHasNoRecordOf` shows the first.
