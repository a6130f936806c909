# A publish in a site that was not founded kept its room

Found by: an independent test of the fixes to the voters.

2027-01-09

**How it showed.** The publish timed out, rightly. Its copies could then not be removed, and `drain` waited.

**The cause.** Copies were promised before the voters were asked, and only those of a founded site can let a promise lapse.

**The fix.** A publish waits for the founding before it promises anything.

**Elsewhere.** Parts already asked the voters first. The same test found that the list of orders exits 5 in such a site. That stays, since its machines may be wiped ones that lack every order.

**The test.** `TestAPublishInASiteThatIsNotFoundedLeavesNothingKept`.
