# A mirror without HEAD gave no weights

Found by: an independent test of waits.

**How it showed.** A pull waited for good on a mirror that gave a `HEAD` 404, or that signed its links for the request's method.

**The cause.** Only 405 and 501 led to a `GET`, and the link from a `HEAD` was used for `GET`s.

**The fix.** Any refusal of a `HEAD` that lacks the hub's own error code is tried again by `GET`. A link that is refused is renewed by a plain `GET`.
Asking that way at once was tried, and cost every mirror a second request for each link.

**Other places checked.** The proof of access, links that are signed for a range, and the link that a helper is handed, which it cannot renew.

**The test.** `TestAMirrorNeedOnlyAnswerAPlainGET`.
