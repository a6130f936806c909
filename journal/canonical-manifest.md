# One identifier, whoever computes it

4 January 2027

Nobody publishes metadata in Kettle. Each node derives a file's manifest itself, and if two differ by a byte the
swarm splits. So the format had to have no choices left in it, and we needed evidence that it has none.

## The format

BitTorrent v1 and hybrid torrents leave file order and padding to the creator, and their pieces depend on
neighbouring files. A format of our own would have had no outside implementation to be checked against. BEP 52 gives
each file its own SHA-256 tree, and leaves open only things that a rule can close; section 11 of
[the specification](../docs/reference/manifest.md) lists them. These options were argued, not measured.

The encoder and the parser are written by hand for the manifest's one shape. A general bencoding library would build
whatever the input describes before we could judge it, and we would still have to re-encode and compare. Two
inputs get special care in the parser. Many files can share one piece layer, so a layer is checked once and not once
for each file. And a 20-byte entry in a deep folder stands for a path of 1,000 bytes, so the sum of paths has a limit
of its own.

URLs are normalised without `net/url`, because a key must not change with the version of Go. The query is left almost
alone: it may be signed, and a missed merge costs one more download where a wrong merge would give wrong bytes.

## The evidence

A second implementation was written in Python from the document, by someone who had not seen the Go code. It matched
the document's known answers on its first run. Its author listed twelve holes, none of which changed an identifier:

- Four could change a source key or a torrent's bytes: what white space around an ETag is, uppercase digests, whether
  a weak ETag stops a download, and the extra webseed described below.
- Five could change what is accepted. The document said when a reader must reject, and never what it must accept.
- Three were wording and missing examples.

All are now settled in the text. The tree and the encoding were the parts we had worried about; the holes were
nearly all in source keys and in the reader.

Each test run puts 200 random local paths, 20,000 mutated URLs and 20,000 damaged manifests to both programs. The first
run found no disagreement. libtorrent 2.0.8 writes the same torrent as Kettle, byte for byte, for every vector that
has data, and did so once by hand for a file of 16 GiB and one byte. Forty seconds of fuzzing the decoder (2.2 million
inputs) found nothing.

## The obvious webseed did not work

`kettle torrent model.bin --webseed https://host/model.bin` is what anyone would type. libtorrent 2.0 then asks for
`/model.bin/<sha256>`, unless the file is a whole number of pieces, and the download never finishes. We could have
printed a warning, or rewritten the URL and so misled other clients. Instead the URL stays, and a second one follows
it that ends in `?x=`. Webseeds lie outside the identifier, so this costs nothing. Without the second URL the
download test fails; with it, it passes.
