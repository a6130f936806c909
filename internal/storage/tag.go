package storage

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage/gmac"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A tag shows that some bytes are those that SHA-256 accepted, for a fraction of its cost. There is one for every
// spanLength bytes of a piece: their GMAC with their offset as the nonce, masked by an HMAC of the piece's hash. GMAC must
// not show two results for one nonce, so a tag is never stored without its mask.
//
// Invariant: a tag is stored only if it was made from the very buffer that was hashed, and the piece's hash matched.
// A tag that is missing or wrong is no verdict. The piece is then hashed.

const tagLength = 16

// secret is the key of a store's tags. It never leaves the daemon, so nobody who can write to a file can fit the change
// to its tag.
type secret struct {
	gmac    *gmac.Key
	hmacKey []byte
}

// savedSecret is the record of a secret.
type savedSecret struct {
	GMAC [16]byte `json:"gmac"`
	HMAC [32]byte `json:"hmac"`
}

func randomSecret() (saved savedSecret) {
	_, _ = rand.Read(saved.GMAC[:]) // It never fails.
	_, _ = rand.Read(saved.HMAC[:])
	return saved
}

func (saved savedSecret) secret() *secret {
	return &secret{gmac.New(saved.GMAC), saved.HMAC[:]}
}

// loadSecret returns the secret that is saved at path, or else a new one. A new one costs a hash of each file when it
// is next checked, so no failure here matters.
func loadSecret(fsys vfs.FS, path string) *secret {
	file := record.At[savedSecret](fsys, path)
	saved, err := file.Load()
	if err != nil {
		saved = randomSecret()
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, record.ErrDamaged) {
		_ = file.Save(saved)
	}
	return saved.secret()
}

func (s *secret) hmac(message ...[]byte) []byte {
	mac := hmac.New(sha256.New, s.hmacKey)
	_, _ = mac.Write(slices.Concat(message...))
	return mac.Sum(nil)[:tagLength]
}

// appendTags appends the unmasked tags of data, which starts a span at offset and ends one. A nil secret makes none.
func (s *secret) appendTags(tags, data []byte, offset int64) []byte {
	if s == nil {
		return tags
	}
	var nonce [gmac.NonceSize]byte
	for span := range slices.Chunk(data, spanLength) {
		binary.BigEndian.PutUint64(nonce[:], uint64(offset))
		tags = s.gmac.Append(tags, nonce, span)
		offset += spanLength
	}
	return tags
}

// fits reports whether a span matches its tag among the unmasked tags of its piece.
func (s *secret) fits(tags, span []byte, offset int64, layout manifest.Layout) bool {
	at := offset % layout.PieceLength / spanLength * tagLength
	return tags != nil && hmac.Equal(tags[at:][:tagLength], s.appendTags(nil, span, offset))
}

// mask puts the mask of a piece on its tags, or takes it off.
func (s *secret) mask(tags []byte, piece manifest.Hash) {
	mask := s.hmac(piece[:])
	for tag := range slices.Chunk(tags, tagLength) {
		subtle.XORBytes(tag, tag, mask)
	}
}
