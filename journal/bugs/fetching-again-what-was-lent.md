# Fetching again what was lent

Found by: the independent review of 068da50.

**How it showed.** A site that had lent its origin link took up to 1.6 copies when it later wanted the file itself: after restarts, or while
the borrower's holder was silent. And a guide in another site that was cut off for a minute stayed banned for five.

**Causes and fixes.**

- What was lent was only in memory. Helpers now save it in `loans`, four times a second at most and when they stop.
- A coordinator told other sites that it was sure to have nothing, although a silent member stored the file. It now says that it is unsure.
- A borrower whose only copy was doubted offered none of it, so the lender waited for `--dead-after` and took 1.49 copies. It now names that
  copy's holder, and a lender takes its own pieces from there if no site has them otherwise: 1.00 copies, in 4 s.
- A silent guide in another site was banned like a liar. It is no longer judged, since an audit goes to the origin after 30 seconds anyway.

**Cost.** A new file in the data folder, which is synced while a node lends. A lender waits up to `--dead-after` for a silent holder.
If the wrong piece is among those that it takes back, it pays for an audit instead of its share: 1.02 and 1.62 copies in two runs.

**Tests.** `TestALenderTakesBackWhatItLent`, `TestALenderTakesBackItsPiecesFromASpoiltCopy`, `TestALenderRepairsAWrongPieceThatItTakesBack`,
`TestLoansSurviveARestart`, `TestAGuideInAnotherSiteIsNotBannedForACut`.

**Fetchers that lose their disks.** The recorded check found that a loan was forgotten if they did, and the coordinator restarted: 1.42 copies. Since 2027-01-09 each lease for another site is also
saved by the coordinator and its replicas, at up to four writes a second. `TestALoanIsRememberedByItsCoordinatorThroughARestart` shows it.

**What is left.** `TestALoanIsRememberedThoughItsFetchersLoseTheirDisks` is expected to fail. There the site has no disk left, and only the borrower knows. It is silent just then, and a silent site must stop no pull.
