# An audit that nobody ran

Found by: the independent review of 068da50.

**How it showed.** `make audit` was red, and CI did not run it.

**The causes,** and what was done about each.

- `bare-storm` and `bare-unversioned` gave their file a name that had come to be read as a hub's URL. They were renamed. The second then showed
  [two](bugs/a-download-through-a-takeover.md) [bugs](bugs/a-restart-without-an-etag.md). Its first fault waited for progress, which such a URL
  does not show, so it now goes by the clock.
- `most-nodes-die` and `pair-loses-coordinator` expected a site to go on without its majority. It now [waits](bugs/only-a-majority-decides.md), so
  their operator runs `kettle give-up`.
- One test expected a paused holder to be dead after `--dead-after`. It is [alive](bugs/a-paused-holder-is-alive.md), so the test now checks
  the wait, and then gives it up.
- A one-piece file was excused only if its response broke off when its fetcher was killed. One that had arrived whole, and was not
  yet saved, is lost just the same. A copy that reaches a seal still always counts.
- One test waited a second for the site to stop reusing an answer, which may take five.

CI now runs a fixed part, `make audit-part`. The rest has kills at random moments and deadlines that a busy machine can miss.

`FuzzSpan` had failed too, on a vertical tab in `Range`. The endpoint trimmed every kind of white space there, and now trims only HTTP's.
