# The fourth expiry

Found by: the independent review of 068da50.

**How it showed.** With short-lived credentials that could always be renewed, a pull ended with exit 4 at the fourth expiry.

**Cause.** Renewals were limited to three in all, so that a source which gives a new useless token each time cannot keep a
pull going for ever.

**Fix.** The limit is on renewals in a row that bring no bytes. Time would not do as the measure, since a refusal can be
slow.

**Tests.** `TestCredentialsAreRenewedAsLongAsEachBringsBytes`, and with real daemons `TestADownloadOutlastsAnyNumberOfCredentials`.
