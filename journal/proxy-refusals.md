# When a proxy says no

A proxy that answered `CONNECT` with 403 counted as an outage of the hub, so a pull waited for ever for something that
only a change of settings would cure. The choice was which kind of problem to make it.

- **`denied`** is what a 403 usually is. But a denial is the hub's word on who may read a repository, and nodes act on it.
- **`invalid`** ends the pull, as an untrusted certificate already did. This was tried first, and was wrong in two ways.
  One node makes a lookup for everyone who asks the same question, so one machine with a bad proxy failed the pulls of
  others. And a lease that fails counts against the origin whatever its kind, so a proxy that allows the hub but not its
  CDN was still an outage.
- **`invalid`, marked as local to the machine**, was chosen. The node withdraws its question and sends no answer, which
  also works under an older coordinator. A lease that fails this way ends only its fetcher's pull. Untrusted certificates
  had both faults too, and are marked the same way.

The price is that such a machine no longer falls back on a remembered listing. It still gets a release if others happen
to do the lookup and the fetching.
