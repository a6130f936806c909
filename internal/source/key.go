// Package source names content before its manifest exists: the target that a user asks for, the listing of files that
// the origin returns, and the key by which nodes identify each file. An [OriginKind] says which kind of server
// a name belongs to.
package source

import (
	"bytes"
	"cmp"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source/xet"
)

// Kind says what a key's digest is a digest of.
type Kind uint8

// The kinds of source key.
const (
	// SHA256 keys hold the SHA-256 of the content.
	SHA256 Kind = 1 + iota
	// GitBlob keys hold the git object name of the content, then 12 zero bytes.
	GitBlob
	// URL keys hold a hash of the normalised URL and its strong ETag. They say
	// nothing about the content.
	URL
	// Checked keys hold a checksum that the server gives, and the start of the URL key's hash; see [Key.With].
	Checked
	// GitBlob256 keys hold the git object name of the content, in a repository whose hash is SHA-256.
	GitBlob256
	// Xet keys hold the hash by which the hub's Xet storage names the content.
	Xet
	// Pack keys hold a hash of the keys of some small files; see package pack. No listing has one.
	Pack
	// Draft keys are random. One names a file only while its publisher is still hashing it, and no listing has one.
	Draft
)

// kindNames are the kinds as a key's text spells them.
var kindNames = [...]string{
	SHA256: "sha256", GitBlob: "git", URL: "url", Checked: "checked", GitBlob256: "git256", Xet: "xet", Pack: "pack", Draft: "draft",
}

const gitDigestLength = 20

// MaxSize bounds the files that a key can name, and with it every per-piece
// table that a key received from a peer can make a node allocate.
const MaxSize = manifest.MaxSize

// Key is the name under which a file's swarm meets.
type Key struct {
	Kind   Kind
	Digest manifest.Hash
	Size   int64
}

// URLKey returns the key of a file on a bare HTTP server. The ETag is the
// header's value, quotes included, and must be strong.
func URLKey(url, etag string, size int64) (Key, error) {
	url, err := NormalizeURL(url)
	if err != nil {
		return Key{}, err
	}
	if etag = strings.Trim(etag, " \t"); !StrongETag(etag) {
		return Key{}, fmt.Errorf("%q is not a strong ETag", etag)
	}
	named := fmt.Appendf(nil, "d4:etag%d:%s3:url%d:%se", len(etag), etag, len(url), url)
	key := Key{Kind: URL, Digest: sha256.Sum256(named), Size: size}
	if !key.Valid() {
		return Key{}, fmt.Errorf("a size of %d bytes is outside 0 to 4 TiB", size)
	}
	return key, nil
}

// Hash returns a hash that turns content of the key's size into the key's digest, or nil for a key by address.
func (k Key) Hash() hash.Hash {
	var h hash.Hash
	switch k.Kind {
	case SHA256:
		return sha256.New()
	case Xet:
		return xet.New()
	case GitBlob:
		h = sha1.New()
	case GitBlob256:
		h = sha256.New()
	default:
		return nil
	}
	_, _ = fmt.Fprintf(h, "blob %d\x00", k.Size)
	return h
}

// At returns the key of a URL that means one file at one place or date, and may mean another at others. It returns k for no place,
// and for a key that says something about its content.
func (k Key) At(place string) Key {
	if place != "" && k.Kind == URL {
		k.Digest = sha256.Sum256(append(k.Digest[:], place...))
	}
	return k
}

// ByAddress reports whether the key names a version of a URL or object, and not content wherever it is found.
func (k Key) ByAddress() bool { return k.Kind == URL || k.Kind == Checked }

// StrongETag reports whether an ETag header's value promises identical bytes.
func StrongETag(etag string) bool {
	if len(etag) < 3 || etag[0] != '"' || etag[len(etag)-1] != '"' {
		return false
	}
	return !strings.ContainsFunc(etag[1:len(etag)-1], func(r rune) bool {
		return r <= ' ' || r == '"' || r == 0x7f
	})
}

// ParseKey reads the text that String writes for a valid key, and no other.
func ParseKey(text string) (Key, error) {
	kind, rest, _ := strings.Cut(text, "-")
	hexDigest, size, _ := strings.Cut(rest, "-")

	// Errors can be ignored: a part that is misread does not survive the round trip.
	var k Key
	for i, name := range kindNames {
		if name == kind {
			k.Kind = Kind(i)
		}
	}
	digest, _ := hex.DecodeString(hexDigest)
	copy(k.Digest[:], digest)
	k.Size, _ = strconv.ParseInt(size, 10, 64)
	if !k.Valid() || k.String() != text {
		return Key{}, fmt.Errorf("%q is not a source key, which reads KIND-DIGEST-SIZE", text)
	}
	return k, nil
}

// String returns KIND-DIGEST-SIZE, which is safe as a file name and in a URL.
func (k Key) String() string { return string(k.appendText(make([]byte, 0, 96))) }

func (k Key) appendText(text []byte) []byte {
	if !k.Valid() {
		return fmt.Appendf(text, "invalid%d-%s-%d", k.Kind, k.Digest, k.Size)
	}
	digest := k.Digest[:]
	if k.Kind == GitBlob {
		digest = digest[:gitDigestLength]
	}
	text = append(append(text, kindNames[k.Kind]...), '-')
	return strconv.AppendInt(append(hex.AppendEncode(text, digest), '-'), k.Size, 10)
}

// MarshalText implements encoding.TextMarshaler. The zero Key is empty text.
func (k Key) MarshalText() ([]byte, error) {
	if k == (Key{}) {
		return []byte{}, nil
	}
	return []byte(k.String()), nil
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (k *Key) UnmarshalText(text []byte) (err error) {
	if len(text) == 0 {
		*k = Key{}
		return nil
	}
	*k, err = ParseKey(string(text))
	return err
}

// Layout returns how the file divides into pieces.
func (k Key) Layout() manifest.Layout { return manifest.LayoutOf(k.Size) }

// Tiny reports whether the file has too few pieces to have any slack: fetching
// one of them again would cost the origin too large a share of the whole.
func (k Key) Tiny() bool {
	const fewPieces = 8
	return k.Layout().Pieces() < fewPieces
}

// Valid reports whether the key could name a file.
func (k Key) Valid() bool {
	if k.Kind == GitBlob && [12]byte(k.Digest[gitDigestLength:]) != [12]byte{} {
		return false
	}
	if a := Algorithm(k.Digest[0]); k.Kind == Checked && (a < SumCRC32 || a > lastAlgorithm) {
		return false
	}
	return k.Kind >= SHA256 && k.Kind <= Draft && k.Size >= 0 && k.Size <= MaxSize
}

// Compare orders keys, so that walks over them are repeatable.
func (k Key) Compare(other Key) int {
	return cmp.Or(
		bytes.Compare(k.Digest[:], other.Digest[:]),
		cmp.Compare(k.Kind, other.Kind),
		cmp.Compare(k.Size, other.Size),
	)
}
