# A query hid the start of an identifier

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A public file was pulled from `URL?download=true`. A pull by twelve digits of its identifier exited 3, though the whole identifier worked.

**The cause.** No start was completed from a URL with a query, since [such files were public though the query was a secret](a-secret-query-left-its-file-public.md).

**The fix.** A listing has a new field, `open_query`, if its query was found to be no secret. Seven digits then do. Without it, twelve do if the file is public.

**What is left.** A listing that 0.2.0 saved, or passed on as coordinator, lacks the field until the URL is pulled again. A user could try all starts of seven digits.
A refusal that asks for more digits was rejected: given only for a match, it confirms the guess, and the other digits can then be found one by one. Given always, it takes exit 3 from every mistyped identifier.

**The tests.** `TestTheStartOfItsIdentifierNamesAPublicFileFromAURLWithAQuery`. `TestSevenDigitsNameAFileWhoseQueryAnEarlierReleaseHasNotChecked` is an expected failure.

**Cost.** None is known.
