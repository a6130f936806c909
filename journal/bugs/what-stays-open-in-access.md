# What stays open in access and at the endpoint

Found by: the project's own list of known issues.

2027-01-09

## Gaps that break no promise, and leak nothing by default

| Gap | Why |
|---|---|
| A copy of a history, on a mirror with no `_id` | The default hub gives an `_id`. The caller has been let into the very commit that lists the files, which is the promised rule, and only a former reader has that history. Nothing but a whole copy for each new token tells it from a new colleague. |
| A short secret can be guessed from its hash | Hubs' tokens and AWS's keys are long and random. Only members and the operator see the hash, and they are trusted with every file that it opens. A key from the fleet's would not help, since they have it. Stretching only slows a guess. It also renames every caller, so that in an upgrade a refusal would not end the grant that an older node has. |
| A proxy on the machine makes its callers local | An operator has to set one up. A write that is relayed has only its caller's token, so no right is lent. 0.2.0 documents this, and uploads through such a proxy rely on it. |
| Access that is taken away in an outage lasts until the grace ends | [It cannot be observed](what-access-cannot-promise.md), and the promise says so. |
| A refusal does not close another name, or a shorter prefix | The origin last said yes to that caller under that name. It ends within a minute while the origin answers, and with the grace otherwise. |
| A pull outlasts its presigned URL | So does a download from the store itself. A new pull is refused. |

## Attempts

- **A copy of a history.** Each token of a private repository with no `_id` was given a realm of its own. The heir was then refused. But a second colleague cost a second copy
  (2 MiB for 1, in `TestWithoutIdentifiersARepositoryIsKnownByItsHistory`), which breaks promise 3 in plain use, and a rightful reader lost an addition (`TestANewReaderGetsAnAdditionWithoutIdentifiers`). It was dropped.
- **A short secret.** Each node salted the hash for itself. A grant then reached no other machine, and pulls failed in an outage (`TestAGrantAndItsListingMayBeOnDifferentMachines`, `TestARefusalEndsTheGrantOfThatVeryNameOnly`).
  No hash does better: a member can always put a guess through whatever recognises its own caller's secret with the origin down.
- **A proxy** was not changed. Being local gives nothing but the relay of writes: the endpoint treats no caller as the operator. To heed `X-Forwarded-For` would stop uploads that 0.2.0 documents, and miss every proxy that does not send it.

## Bytes

- **A file that was listed without the API costs another token a copy.** Its twin is the heir of a name, who must not get it. The resolver's answers are the same in both.
- **A lease that a peer overtakes** would have to run on, and hash a piece that is held already. **A restart** would need each piece's source on the disk. Neither was built. Each costs one more copy at most.
- **A range from another site without `--wan-rate`** may neither cross, nor come from the origin outside the bound. Two promises leave only the whole file.

## Reports that did not repeat

- A private file once took 1.37 copies when its coordinator was cut off. `TestACoordinatorThatIsCutOffGivesNoFurtherTurn` covers the cure.
- Two recorded runs with damaged records and read-only disks had shown 2.3 copies of a private file, and an exit 7. Run once more with the same seeds, they broke no promise.
- `huggingface_hub` 1.x was listed as failing when the daemon crashes. 1.32 goes on if the daemon is soon back (`TestPythonOutlastsACrash`).
