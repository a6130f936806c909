# An import under way cost a public download a copy

Found by: an independent check of a record of requests against the promises.

2027-01-09

**How it showed.** A daemon restarted with 80% of a public file, while another machine published a folder that had that file too, and waited for its other part. The pull took 1.88 copies. Without a restart or a wait, up to 1.35 were seen.

**Cause.** Imported bytes are private until their command ends, and so is any file that has taken a piece of them. The hub must then serve each piece that it is not known to have served, and a restart loses that knowledge.

**Still open.** No cure was built. Three were weighed.

| Cure | Against it |
|---|---|
| Believe a public listing | Whoever lists the digest would get the files of a command that then fails. |
| Wait for the command to end | A publish in parts may wait for ever, and one that fails opens nothing. |
| Save which source has served each piece | It is the right one, also for `TestARestartCostsNothingThatARepositoryHasServed`. But it is a new record on which access depends, and there was no time to have it tested. |

**Test.** `TestAnImportUnderWayCostsAPublicDownloadNoCopy` is an expected failure.
