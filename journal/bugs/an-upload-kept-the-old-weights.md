# The hub's client uploaded a folder without its new weights

Found by: an independent test of clients.

**How it showed.** `kettle pull --to D` and `hf upload-large-folder` mirrored one version and then the next, which the node had stored earlier. The mirror got the new `config.json` beside the old weights.

**Cause.** A hard link is as old as the node's download, and the client believes its note of an upload unless the file is newer. A pull removed only the notes of downloads.

**Fix.** It removes both kinds, unless the line that names the content names this file. Any line would not do, since an upload's note also names what the hub had before.

**Elsewhere.** Other tools that go by a file's date, such as `aws s3 sync` or the hub's client in a folder above `--to`, can be misled in the same way; `--copy` gives a new date. That was read and not run.
The date of the link cannot change, since the store tells by it that a file was saved over.

**Cost.** One more failed `open` for each file, in a folder that has `.cache/huggingface`.

**Test.** `TestTheHubClientsNoteOfAnUploadGoesWithItsFile` failed before.
