# The endpoint waited for ever for a file that the hub lacks

Found by: an independent test, as a lead.

2027-01-10

**How it showed.** A hub listed a file and answered 404 for it. A request to the endpoint was still waiting after seven minutes, with no word of why.

**Cause.** A fetch waits for a source. A pull shows the reason and has a timeout, but the endpoint keeps its client alive and has neither.

**Fix.** After 30 s of that reason, with no new piece, the client gets an error that says so. It is no 404, since `huggingface_hub` would remember the file as absent.

**A wrong guess.** The first version looked at the clock whenever the reason was repeated. A reason comes only once.

**Test.** `TestAClientIsToldOfAFileThatTheHubListsAndLacks`.
