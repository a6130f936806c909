# A plain notice was delivered as weights

Found by: a review of the journal, and then an independent test.

2027-01-10

**How it showed.** A proxy answered with 87 bytes of plain text and status 200. The pull exited 0 with that as `model.safetensors`.

**Cause.** A notice was known only by its markup, or as JSON.

**Fix.** With no digest, text is refused under the name of any binary format. Names of no one format, `.bin` and `.json` among them, refuse a short sentence that is sent as `text/plain`.
A `.safetensors` file must also be as long as its header says, from a URL or from S3. That catches a Git LFS pointer, and the file of a writer that has stopped halfway.

**Cost.** A text that is really named `.gguf` needs `#sha256=`. A notice in place of `notes.txt` still cannot be told from the file.

**Tests.** `TestWeightsWithNoDigestAreNeitherTextNorCut`, `TestAPlainNoticeIsNoDataFile`.

The first version took a header of 65,279 bytes for text, since that length begins as UTF-16 does. An independent test found that.
