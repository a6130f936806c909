# An addition that nobody can pull

Found by: the independent review of 068da50.

**How it showed.** On a nearly full disk `add` printed an identifier and exited 0, and no machine could pull that identifier.

**Cause.** `add` saved its listing as a pull does, which only logs a failure. A pull does not need its listing, but an
addition has no other.

**Fix.** `add` saves the listing itself and returns the error. The catalog also syncs again after a failed write, since a
second try could find the record in place and report success without it being durable.

**Tests.** `TestAddFailsIfItCannotSaveItsListOfFiles`, `TestASaveIsNotConfirmedByWhatAFailedOneLeft`.
