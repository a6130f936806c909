package manifest

import (
	"bytes"
	"fmt"
	"slices"
)

// parser reads the one shape that a manifest has, rather than bencoding in
// general. It never allocates for a length that the input merely claims. After
// the first failure its methods do nothing, and return zero values.
type parser struct {
	data []byte
	pos  int
	err  error

	doc       document
	pathBytes int // the sum of the paths in doc.entries
}

func parse(data []byte) (document, error) {
	p := parser{data: data, doc: document{layers: map[Hash][]Hash{}}}
	p.expect("d4:infod9:file tree")
	p.folder(nil, 1)
	p.expect("12:meta versioni2e4:name")
	p.doc.name = string(p.text())
	p.expect("12:piece length")
	p.doc.pieceLength = p.integer()
	p.expect("e12:piece layersd")
	for p.more() {
		root := p.hash()
		p.doc.layers[root] = p.hashes()
	}
	if p.accept("8:url-listl") {
		p.webseeds()
	}
	p.expect("e")
	if p.pos < len(data) {
		p.fail("nothing may follow the manifest")
	}
	return p.doc, p.err
}

// folder reads the dictionary of the folder whose path, with its final slash,
// is prefix. Its entries have depth components.
func (p *parser) folder(prefix []byte, depth int) {
	p.expect("d")
	for p.more() {
		name := p.text()
		path := append(prefix, name...) //nolint:gocritic // siblings reuse the buffer
		switch {
		case bytes.ContainsRune(name, '/'):
			p.fail("a name may not contain a slash")
		case depth > maxComponents || len(path) > MaxPathBytes:
			p.fail("a path may have at most 64 components and 1024 bytes")
		case p.accept("d0:"):
			p.file(string(path))
		default:
			p.folder(append(path, '/'), depth+1)
		}
	}
}

func (p *parser) file(path string) {
	if p.pathBytes += len(path); p.pathBytes > MaxEncodedLength {
		p.fail("the paths add up to more than 64 MiB")
	}
	p.expect("d6:length")
	e := ReleaseEntry{Path: path, Size: p.integer()}
	if e.Size > 0 {
		p.expect("11:pieces root")
		e.Root = p.hash()
	}
	p.expect("ee")
	p.doc.entries = append(p.doc.entries, e)
}

func (p *parser) webseeds() {
	for p.more() {
		url := p.text()
		if len(url) == 0 {
			p.fail("a webseed may not be empty")
		}
		p.doc.webseeds = append(p.doc.webseeds, string(url))
	}
}

func (p *parser) hash() Hash {
	hashes := p.hashes()
	if len(hashes) != 1 {
		p.fail("a pieces root must have 32 bytes")
		return Hash{}
	}
	return hashes[0]
}

func (p *parser) hashes() []Hash {
	text := p.text()
	if len(text)%len(Hash{}) != 0 {
		p.fail("every hash must have 32 bytes")
		return nil
	}
	hashes := make([]Hash, 0, len(text)/len(Hash{}))
	for h := range slices.Chunk(text, len(Hash{})) {
		hashes = append(hashes, Hash(h))
	}
	return hashes
}

func (p *parser) integer() int64 {
	p.expect("i")
	n := p.decimal()
	p.expect("e")
	return n
}

func (p *parser) text() []byte {
	n := p.decimal()
	p.expect(":")
	if n > int64(len(p.data)-p.pos) {
		p.fail("a string runs past the end")
	}
	if p.err != nil {
		return nil
	}
	p.pos += int(n)
	return p.data[p.pos-int(n) : p.pos]
}

func (p *parser) decimal() int64 {
	start, n := p.pos, int64(0)
	for ; p.err == nil && p.pos < len(p.data) && '0' <= p.data[p.pos] && p.data[p.pos] <= '9'; p.pos++ {
		if n = n*10 + int64(p.data[p.pos]-'0'); n > MaxSize {
			p.fail("no size may exceed 4 TiB")
		}
	}
	if p.pos == start {
		p.fail("expected a number")
	}
	return n
}

// more reports whether a list or dictionary goes on, and else consumes its end.
func (p *parser) more() bool { return !p.accept("e") && p.err == nil }

func (p *parser) accept(literal string) bool {
	if p.err != nil || !bytes.HasPrefix(p.data[p.pos:], []byte(literal)) {
		return false
	}
	p.pos += len(literal)
	return true
}

func (p *parser) expect(literal string) {
	if !p.accept(literal) {
		p.fail(fmt.Sprintf("expected %q", literal))
	}
}

func (p *parser) fail(rule string) {
	if p.err == nil {
		p.err = fmt.Errorf("at byte %d of %d: %s", p.pos, len(p.data), rule)
	}
}
