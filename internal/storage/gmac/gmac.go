// Package gmac computes GMAC, which is AES-GCM's tag for data that is authenticated and not encrypted. The results are
// those of crypto/cipher. On processors with wide carry-less multiplication they cost under half as much.
package gmac

import (
	"crypto/aes"
	"crypto/cipher"
)

// The lengths of a tag and of a nonce.
const (
	Size      = 16
	NonceSize = 12
)

// Key makes tags. It is safe for concurrent use.
type Key struct {
	gcm  cipher.AEAD
	wide *wideKey // nil if the processor lacks the instructions
}

// New expands a secret.
func New(secret [16]byte) *Key {
	block, _ := aes.NewCipher(secret[:]) // The length is right.
	gcm, _ := cipher.NewGCM(block)
	return &Key{gcm: gcm, wide: newWideKey(block)}
}

// groupSize is how many bytes the wide kernel takes at a time.
const groupSize = 32 * Size

// Append appends the tag of some data to dst. Whoever sees two tags for one nonce can forge others.
func (k *Key) Append(dst []byte, nonce [NonceSize]byte, data []byte) []byte {
	if k.wide == nil || len(data) == 0 || len(data)%groupSize != 0 {
		return k.gcm.Seal(dst, nonce[:], nil, data)
	}
	tag := k.wide.sum(nonce, data)
	return append(dst, tag[:]...)
}
