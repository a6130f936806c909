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
- Mirrors that disagree about dates were the reason against this design last time. With a checksum, ranges are not held to the date, since a mix cannot pass. Without one, see [below](#servers-with-a-date-each).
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

## Servers with a date each

Mirrors behind one name give one ETag and several dates. A read that met another date than the lookup ended the pull, and only the machine that had read it remembered why.
Another machine often made the next lookup, so pulls ran out of tries and exited 8.

The hope was to let the date name the stored copy, and stop comparing it on ranges once something else ties them together. A checksum already does that. Nothing else does:

| Design | Verdict |
|---|---|
| Compare only the ETag on ranges, once the date has been seen to go back | That shows several servers, not equal bytes. If one has missed a rewrite under a constant ETag, the file is a mix. |
| Trust an ETag that looks like a hash | A gateway's stale MD5 looks the same. |
| Always download such a URL whole | Safe, but each later pull costs a copy. Kept as the last resort. |
| Sample the dates in every lookup | 16 more connections for each URL, for the sake of few. |
| **The newest date is the version, and a request that meets an older one is sent again** | Chosen. Every byte still comes with the listed date, and all lookups agree on the key. |

The first four were judged on paper. A lookup samples only if two of its own answers disagree, or a pull has just met another date. That news now travels in the error, so every machine that pulls has it.
`If-Modified-Since` makes an older server answer without a body, and the connection is closed so that a balancer picks again.

Copies of 48 MiB that two servers sent, for three pulls at once, and then with a fourth pull. Three runs before and 25 after, on a loaded machine:

| The server is picked | Before | After |
|---|---|---|
| In turn | 1.38 to 2.18, then 2.38 to 3.18 | 1.00, then 1.00 |
| At random | 1.24 to 1.40, then 2.28 to 2.43 | 1.00 to 1.49, mean 1.12; then at most 1.49 |
| For each connection | 1.38 to 1.88, then 2.38 to 2.88 | 1.01 to 1.40, mean 1.18; then at most 1.40 |
| For each machine | 5 of 12 pulls exited 8 | None failed; 1.03 to 1.89, mean 1.17; then one more |
| So that lookups never meet the date of reads | Every pull exited 2 | None failed; 1.03 to 1.13, then one more |

What is over 1.00 arrived before a read met the second date, so it matters less for a larger file: at 480 MiB, twelve runs of the middle three rows took 1.00 to 1.12 for three pulls.
A whole download takes whichever server answers, as any client does, so it can still bring the file of a mirror that lags.

## A HEAD with another date

If the file has the newer date, and a second `GET` still has it, no cache is hiding a newer version, so the file is delivered. If the `HEAD` has the newer date, the answers are those of a stale cache,
and the refusal stays. A `HEAD` that is always dated now gets the same refusal; by the code, it used to be downloaded without end.

## Objects that were just written

Each `HEAD` waited out its own second, and held one of 32 places meanwhile. Objects are now asked about in rounds, with one pause between two. A lookup of 300 objects that all look just written took 10.2 s, and takes 1.2 s.

An object with no checksum whose date moves for three rounds, under one ETag and size, is now refused with that reason. It used to be waited for without end. The price is that a slow writer behind a constant ETag, at a fixed size, gets the refusal too.
To deliver the object, two whole reads would have to agree, as for a URL. That was not built: a lookup can download only one file, and a prefix has many.
