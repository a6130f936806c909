//go:build !amd64 || purego

package gmac

import "crypto/cipher"

type wideKey struct {
	sum func([NonceSize]byte, []byte) [Size]byte
}

func newWideKey(cipher.Block) *wideKey { return nil }
