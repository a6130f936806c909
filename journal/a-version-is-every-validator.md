# A version is every validator

2027-01-10

## The problem

A gateway in front of a filesystem keeps an object's ETag when its file is written directly. versitygw keeps the MD5 of the last upload, or
gives one constant for all files. A checkpoint that was saved again at the same size kept its source key, so every machine of the site was
given the old weights, with exit 0, also under `--force-download`. The store showed a new `Last-Modified` all along.

[An earlier fix](bugs/a-placeholder-etag-gave-old-weights.md) added the date only beside an ETag of 32 zeros. That cured one server's spelling of the fault.

## Options

| Design | Constant ETag | Stale MD5 | Cost |
|---|---|---|---|
| Recognise more ETags as placeholders | Only the spellings that we know | Missed: it looks like any sound ETag | None |
| Keep the keys, and drop a stored file when its date moves | Cured on one machine | The same | Peers still offer the old bytes under that key, so the whole site would have to agree on each drop |
| **Put the date in every key by address** | Cured | The new key is fetched, fails its MD5, and the pull exits 2 | Below |

The first two were judged on paper. Identifiers are a function of content, so none changes, and stored files keep the keys that they have.

## What it costs, and whom it could have refused

- Each dated URL or object is fetched once more after the upgrade, and again when the same bytes are uploaded again. An old key has no date, so nothing could show that its bytes are current.
- A lookup in the second of an upload waits up to a second, since a second write could keep both validators. An object whose ETag moves during that wait is taken at once: its store has shown that ETags follow content.
- A server that dates every answer now would never settle. With a steady ETag and size it is downloaded whole, twice, as one with no ETag is. A steady weak ETag used to save that second read, and no longer does.
- Mirrors that disagree about dates were the reason against this design last time. With a checksum, ranges are not held to the date, since a mix cannot pass. Without one, a machine that sees the date go back downloads the file whole.
- `If-None-Match` could no longer confirm a version: a 304 need not state the date, and Go's own server leaves it out.
- Any object with no checksum may be written in place, so S3 and presigned reads are now confirmed afterwards, as plain URLs were. That is one small request for each batch of pieces.

## What stays

An object with a SHA-256 of the whole keeps its content key, by which unchanged files are shared between steps and with the hub. A store that states a stale SHA-256 is believed, as a hub is.
That is a known issue, and not a limit of every system: the date shows the rewrite. A key by address would cure it, at the cost of a copy of every such object for each prefix.
To keep the sharing, a site would have to remember at which date each object had proved its digest. Neither was built at first; [a later entry](a-gateways-digest-names-no-content.md) chose the key by address.

## Uneven parts

A checksum of parts of uneven size went unused, since a key has room for one size. [The first attempt](bugs/plainly-uneven-parts.md) made every machine ask the store for the sizes when it sealed the file, and
[got honest holders shunned](bugs/a-new-key-for-uneven-parts.md) once the object had gone. Now the lookup asks once, the listing carries the sizes, and the key only says that they are listed. False sizes can fail a file, but cannot pass wrong bytes.
The same path covers parts of 4 GiB and more.

A store that tells no sizes is not refused, although that was proposed. Its checksum is then of no use, which is the case of any plain URL, and a refusal would end every presigned URL of a large object.
