package source

import (
	"bytes"
	"crypto/md5"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"encoding/hex"
	"hash"
	"hash/crc32"
	"hash/crc64"
	"math"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/zeebo/xxh3"
)

// Algorithm is a kind of checksum that servers give for a file. Its number is part of a Checked key.
type Algorithm uint8

// The algorithms. They find damage. Most are too weak to name content, since a file can be made to fit them.
const (
	SumCRC32 Algorithm = 1 + iota
	SumCRC32C
	SumCRC64NVME
	SumMD5
	SumSHA1
	SumSHA256
	SumSHA512
	SumXXH64
	SumXXH3
	SumXXH128

	lastAlgorithm = SumXXH128
)

var nvmeTable = sync.OnceValue(func() *crc64.Table { return crc64.MakeTable(0x9a6c9329ac4bc9b5) })

// New returns a hash of the algorithm, or nil if there is no such algorithm.
func (a Algorithm) New() hash.Hash {
	switch a {
	case SumCRC32:
		return crc32.NewIEEE()
	case SumCRC32C:
		return crc32.New(crc32.MakeTable(crc32.Castagnoli))
	case SumCRC64NVME:
		return crc64.New(nvmeTable())
	case SumMD5:
		return md5.New()
	case SumSHA1:
		return sha1.New()
	case SumSHA256:
		return sha256.New()
	case SumSHA512:
		return sha512.New()
	case SumXXH64:
		return xxhash.New()
	case SumXXH3:
		return xxh3.New()
	case SumXXH128:
		return xxh3.New128()
	}
	return nil
}

// ListedParts is the Checksum.PartSize of a file whose parts differ in size, or are too large for that field. Such a file
// is checked with the sizes in [Entry.Parts].
const ListedParts = math.MaxUint32

// Checksum is what a server says that a file's bytes add up to. The zero value says nothing.
type Checksum struct {
	Algorithm Algorithm
	// PartSize is set if the file was uploaded in parts of that size. Value is then the checksum of the parts' checksums.
	PartSize uint32
	// Value is the start of the checksum, with zeros after one that is shorter.
	Value [12]byte
}

// NewChecksum returns the checksum of a whole file, or zero if value cannot be one of the algorithm.
func NewChecksum(a Algorithm, value []byte) (c Checksum) {
	if len(value) == a.New().Size() {
		c.Algorithm = a
		copy(c.Value[:], value)
	}
	return c
}

// With returns the Checked key for a URL key and the server's checksum. It returns k if there is no checksum.
func (k Key) With(c Checksum) Key {
	if c.Algorithm == 0 {
		return k
	}
	digest := binary.BigEndian.AppendUint32([]byte{byte(c.Algorithm)}, c.PartSize)
	digest = append(append(digest, c.Value[:]...), k.Digest[:]...)
	return Key{Kind: Checked, Digest: [sha256.Size]byte(digest), Size: k.Size}
}

// Checksum returns what a Checked key has of the server's checksum.
func (k Key) Checksum() Checksum {
	return Checksum{Algorithm(k.Digest[0]), binary.BigEndian.Uint32(k.Digest[1:]), [12]byte(k.Digest[5:])}
}

// InParts reports whether the key has a checksum of parts.
func (k Key) InParts() bool { return k.Kind == Checked && k.Checksum().PartSize > 0 }

// HasDigest reports whether the key holds its file to a digest of the whole content. Other checksums are too weak to count as one.
func (k Key) HasDigest() bool {
	return !k.ByAddress() || k.Kind == Checked && k.Checksum().Algorithm == SumSHA256 && !k.InParts()
}

// ChecksumIsETag reports whether an entry's checksum is an MD5 that its ETag spells.
func (e Entry) ChecksumIsETag() bool {
	sum := e.Key.Checksum()
	return e.Key.Kind == Checked && sum.Algorithm == SumMD5 && strings.HasPrefix(strings.ToLower(e.ETag), `"`+hex.EncodeToString(sum.Value[:]))
}

// Checker holds the bytes that are written to it against a checksum.
type Checker struct {
	want        Checksum
	whole, part hash.Hash
	inPart      int64   // bytes
	sizes       []int64 // of the coming parts, in place of want.PartSize
}

// Checker returns a checker. The checksum must not be zero. If it is of parts, the sizes of those may be given, and must be positive.
func (c Checksum) Checker(sizes ...int64) *Checker {
	return &Checker{want: c, whole: c.Algorithm.New(), part: c.Algorithm.New(), sizes: sizes}
}

func (c *Checker) Write(p []byte) (int, error) {
	if c.want.PartSize == 0 {
		return c.whole.Write(p)
	}
	for rest := p; len(rest) > 0; {
		size := int64(c.want.PartSize)
		if len(c.sizes) > 0 {
			size = c.sizes[0]
		}
		n, _ := c.part.Write(rest[:min(int64(len(rest)), size-c.inPart)])
		if rest, c.inPart = rest[n:], c.inPart+int64(n); c.inPart == size {
			c.endPart()
		}
	}
	return len(p), nil
}

func (c *Checker) endPart() {
	_, _ = c.whole.Write(c.part.Sum(nil))
	c.part.Reset()
	c.inPart, c.sizes = 0, c.sizes[min(len(c.sizes), 1):]
}

// Matches reports whether what was written is the whole file. Nothing may be written afterwards.
func (c *Checker) Matches() bool {
	if c.inPart > 0 {
		c.endPart()
	}
	sum := c.whole.Sum(nil)
	return bytes.HasPrefix(c.want.Value[:], sum[:min(len(sum), len(c.want.Value))])
}
