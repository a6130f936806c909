# A short silence without ranges

Found by: a test that failed in CI or on starved cores.

**How it showed.** On starved cores, `TestBareOrigins/unranged` failed 2 of 55 runs, at up to 1.6 copies.

**Cause.** A fetcher hangs up after 1.5 s of silence and asks for the rest, which costs nothing where ranges work. From an origin that ignores `Range`
it got the start of the file instead, and the whole download began again. [An earlier fix](a-slow-response-without-ranges.md) had only made the coordinator patient.

**Fix.** Such a response may be silent for 30 s, like one whose signature has expired.

**Cost.** If it has really hung, the download begins again 30 s later than it did.

**Test.** `TestAResponseThatCannotBeResumedOutlastsAShortSilence`.
