package hub

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"math"
)

// A blob is a file's content: an AES-CTR key stream, which can be entered at
// any offset and so needs no storage. It never changes once it is hashed.
type blob struct {
	block cipher.Block
	// data, if set, is the content instead.
	data   *bytes.Reader
	size   int64
	period int64 // after which it repeats
	sha256 string
	gitOID string // set for plain files only
}

// newBlob generates a content once, to learn its digests.
func newBlob(seed uint64, label string, size, period int64, plain bool) *blob {
	key := sha256.Sum256(fmt.Appendf(nil, "%d %d %s", seed, size, label))
	block, err := aes.NewCipher(key[:16])
	if err != nil {
		panic(err) // the key's length is right
	}
	b := &blob{block: block, size: size, period: cmp.Or(period, math.MaxInt64)}
	return b.hashed(plain)
}

// givenBlob returns a blob with the given content.
func givenBlob(data *bytes.Reader, plain bool) *blob {
	return (&blob{data: data, size: data.Size()}).hashed(plain)
}

// hashed sets the blob's digests, and returns it.
func (b *blob) hashed(plain bool) *blob {
	size := b.size
	whole, git := sha256.New(), gitHasher(size)
	buf := make([]byte, min(size, maxChunk))
	for at := int64(0); at < size; at += maxChunk {
		chunk := buf[:min(maxChunk, size-at)]
		b.fill(chunk, at)
		whole.Write(chunk)
		if plain {
			git.Write(chunk)
		}
	}
	b.sha256 = hex.EncodeToString(whole.Sum(nil))
	if plain {
		b.gitOID = hex.EncodeToString(git.Sum(nil))
	}
	return b
}

// fill writes the content at an offset into p.
func (b *blob) fill(p []byte, offset int64) {
	if b.data != nil {
		_, _ = b.data.ReadAt(p, offset) // callers stay within the size
		return
	}
	for offset %= b.period; len(p) > 0; offset = 0 {
		n := min(int64(len(p)), b.period-offset)
		b.generate(p[:n], offset)
		p = p[n:]
	}
}

// generate writes the key stream at an offset into p.
func (b *blob) generate(p []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(b.block, counter[:])
	skip := skipped[:offset%aes.BlockSize]
	stream.XORKeyStream(skip, skip)
	clear(p)
	stream.XORKeyStream(p, p)
}

// ReadAt implements [io.ReaderAt].
func (b *blob) ReadAt(p []byte, offset int64) (int, error) {
	n := int(max(0, min(int64(len(p)), b.size-offset)))
	b.fill(p[:n], offset)
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// xetHash looks like a SHA-256 of the content and is not, as on the real hub.
func (b *blob) xetHash() string {
	sum := sha256.Sum256([]byte("xet " + b.sha256))
	return hex.EncodeToString(sum[:])
}

// pointer returns what git holds in place of an LFS file.
func (b *blob) pointer() string {
	return fmt.Sprintf("version https://git-lfs.github.com/spec/v1\noid sha256:%s\nsize %d\n", b.sha256, b.size)
}

func gitHasher(size int64) hash.Hash {
	h := sha1.New()
	h.Write(fmt.Appendf(nil, "blob %d\x00", size))
	return h
}

// gitOID returns the name that git gives to a text.
func gitOID(text string) string {
	h := gitHasher(int64(len(text)))
	h.Write([]byte(text))
	return hex.EncodeToString(h.Sum(nil))
}
