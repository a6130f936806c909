# "No" without asking

Found by: the independent review of 068da50.

2027-01-05

An identifier or a tag was said not to exist, and an old tag passed for the latest, while another site had not been asked. There were five
ways to that:

- A search by identifier skipped a site that was known to be unreachable, which a change of its coordinator is enough for.
- A site whose seeds' names did not resolve was never polled for names, and so never counted as silent.
- A search for a short identifier ignored members that did not answer.
- A member stopped counting the moment that it was given up for dead, though it was back seconds later. The first cure for that was
  forgotten in a restart; the roster on the disk now names such machines. One that is only paused counts for as long as it is.
- A tag that was unpublished was denied, though a silent site may have published it again.

Each now counts as a site that did not answer. The cost is that a mistyped identifier or an unpublished tag gives exit 5, or waits, and not
exit 3, for as long as any site in `--remote` is down. For an identifier that also holds for 15 minutes after a machine has left, or after a new
coordinator has first missed it. Beyond that the "no" is given, and is a known issue: a machine that is long away cannot be told from one that
was retired, and waiting for those would mean that no identifier is ever unknown.

`TestAnIdentifierIsNotUnknownWhileASiteDoesNotAnswer`, `TestAnIdentifierIsNotUnknownJustBecauseItsHolderWasGivenUp`,
`TestARestartOfItsSiteDoesNotMakeAnIdentifierUnknown`, `TestASiteWhoseSeedsDoNotResolveDoesNotAnswer` and
`TestAShortIdentifierIsNotUnknownWhileAMemberIsSilent` show it.
