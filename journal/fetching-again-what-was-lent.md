# Fetching again what was lent

**How it showed.** A site that had lent its origin link took up to 1.6 copies when it later wanted the file itself: after restarts, or while
the borrower's holder was silent. And a guide in another site that was cut off for a minute stayed banned for five.

**Causes and fixes.**

- What was lent was only in memory. Helpers now save it in `loans`, four times a second at most and when they stop.
- A coordinator told other sites that it was sure to have nothing, although a silent member stored the file. It now says that it is unsure.
- A silent guide in another site was banned like a liar. It is no longer judged, since an audit goes to the origin after 30 seconds anyway.

**Cost.** A new file in the data folder, which is synced while a node lends. A lender waits up to `--dead-after` for a silent holder.

**Tests.** `TestALenderTakesBackWhatItLent`, `TestLoansSurviveARestart`, `TestAGuideInAnotherSiteIsNotBannedForACut`.

**Still open.** If the borrower's only copy is doubted, it offers none of its pieces, and the lender fetches them again. Offering them was not
tried: the wrong piece may be among them, and finding it costs the lender up to a whole copy, which is more than it lent.
`TestALenderTakesBackItsPiecesFromASpoiltCopy` is expected to fail.
