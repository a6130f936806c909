# A query hid the start of an identifier

Found by: an independent test of the clients.

2027-01-09

**How it showed.** A public file was pulled from `URL?download=true`. A pull by twelve digits of its identifier exited 3, though the whole identifier worked.

**The cause.** No start was completed from a URL with a query, since [such files were public though the query was a secret](a-secret-query-left-its-file-public.md).

**The fix.** Twelve digits or more are completed if the file is public.

**What is left.** Seven to eleven are not. A listing does not say whether 0.2.0 saved it, with no check of its query, and a user could try all starts of seven digits.

**The test.** `TestTheStartOfItsIdentifierNamesAPublicFileFromAURLWithAQuery`. Its pull by seven digits is expected to fail.

**Cost.** None is known.
