// Package seal encrypts a link's frames with AES-GCM, under keys that its TLS handshake has agreed. TLS's own records
// hold at most 16 KiB, and cost copies and system calls that whole frames do not; see journal/sealed-frames.md.
//
// The construction is that of TLS 1.3 (RFC 8446, 5.3 and 7.2): each direction has its own key, the nonce counts the
// records, and a key is replaced long before it wears out. So a record that is changed, dropped, repeated, moved or
// reflected does not open. A frame is two records, its header and its body, so no length is used before it is authenticated.
package seal

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/binary"
	"errors"
)

const (
	// Overhead is how much longer a record is than its content.
	Overhead = 16

	secretLength = 32
	keyLength    = 16
	nonceLength  = 12
	// keyLife is the number of bytes after which a key is replaced. TLS allows about 90 times as many.
	keyLife = 4 << 30
)

// ErrForged says that a record is not the next one that the peer sealed.
var ErrForged = errors.New("a frame was changed on its way")

// Secret is what all the keys of one direction derive from.
type Secret [secretLength]byte

// Direction seals the records that go one way on a link, or opens them. It is not safe for concurrent use.
type Direction struct {
	aead      cipher.AEAD
	iv, nonce [nonceLength]byte
	records   uint64 // under this key
	bytes     int64
	next      Secret
}

// NewDirection returns a direction at its first record. No secret may be used to seal twice.
func NewDirection(secret Secret) *Direction {
	d := &Direction{next: secret}
	d.rekey()
	return d
}

// rekey cannot fail, since all its lengths are valid constants.
func (d *Direction) rekey() {
	keys, _ := hkdf.Expand(sha256.New, d.next[:], "kettle frame keys", keyLength+nonceLength+secretLength)
	block, _ := aes.NewCipher(keys[:keyLength])
	aead, _ := cipher.NewGCM(block)
	*d = Direction{aead: aead, iv: [nonceLength]byte(keys[keyLength:]), next: Secret(keys[keyLength+nonceLength:])}
}

// advance sets the key and the nonce for the next record.
func (d *Direction) advance(length int) {
	if d.bytes >= keyLife {
		d.rekey()
	}
	clear(d.nonce[:])
	binary.BigEndian.PutUint64(d.nonce[nonceLength-8:], d.records)
	subtle.XORBytes(d.nonce[:], d.nonce[:], d.iv[:])
	d.records++
	d.bytes += int64(length)
}

// Seal appends the next record to dst. To seal in place, let dst end where the content starts.
func (d *Direction) Seal(dst, content []byte) []byte {
	d.advance(len(content) + Overhead)
	return d.aead.Seal(dst, d.nonce[:], content, nil)
}

// Open appends the content of the next record to dst, which may be record[:0]. After an error the link must end.
func (d *Direction) Open(dst, record []byte) ([]byte, error) {
	d.advance(len(record))
	content, err := d.aead.Open(dst, d.nonce[:], record, nil)
	if err != nil {
		return nil, ErrForged
	}
	return content, nil
}
