# A resume that looked new

Found by: a tester of [an earlier fix](a-resume-behind-a-redirect.md), on real daemons.

**How it showed.** `wget -c --trust-server-names` with a query, `aria2c -U` and `axel` were interrupted on one machine, and run again on another after a push. They exited 0 with parts of both versions.
So did a Node program that asked for `bytes=0-0` and then resumed, on one machine.

**The cause.** Their first request passed for that of a new download, so the redirect had no query, and what followed was not judged. The ranges of `axel` name their end, so the fleet was not asked about them.

**The fix.** Only clients that are known not to resume get no query.

- `wget` sends a range as soon as it finds a part under the name of an address. If its address has a query, it is first sent to the same one without. If it has no part there either, it has none at the commit.
- `@huggingface/hub` is known by the media type that it accepts. Any other JavaScript program is judged when it asks for the end of the file, and may read inner slices.
- After any other request for the whole file, every range may be a resume, and the fleet is asked.
- `wget` and `aria2c` are known by their headers, whatever they call themselves.

A tester of this fix found two ways round it: `aria2c -U Wget/1.21`, and a path with `%2F`, which `wget` names otherwise than the commit's. So the headers of `aria2c` outrank its name, and
`wget` is also sent to the branch's usual spelling (`TestOnlyWgetPassesForItAndOnlyUnderTheFilesOwnName`). On a machine that has sent another version, a `wget` under another name still gets a query.

**The cost.** If the fleet remembers an earlier version, an unknown client, or `aria2c -U`, cannot go on after a break without `If-Range`. That was so only on a machine that had sent the earlier one. Nor can `axel` be run
again on its part there. A JavaScript program of its own cannot read the last slice of a changed file at the address that the branch led to. `wget` with a query follows one more redirect.

**The tests.** `TestNoResumeAfterAPlainGetJoinsWhatAnotherMachineSent` and `TestNoResumeAfterAFirstByteJoinsTwoVersions`. Twenty-one forms of `wget`, `curl`, `aria2c`, `axel` and Node were also run against real daemons:
afresh, with breaks, and on an old part. Eleven of the 42 resumes gave a wrong file before, and none does now.

**What is left, and why.** A JavaScript program that lacks only inner parts asks for the very slices that a reader of tensors does, and one that resumes through `@huggingface/hub` sends that library's own requests. To refuse
them was tried, and stopped those readers. `TestNoSliceCompletesAnotherVersion` shows it.
