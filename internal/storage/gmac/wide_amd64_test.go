//go:build !purego

package gmac

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestTheKernelWithoutAVX512GivesTheSameTags(t *testing.T) {
	k, data := New([16]byte{7}), make([]byte, 5*groupSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	if k.wide != nil {
		k.wide.avx512 = false
	}
	var nonce [NonceSize]byte
	if got, want := k.Append(nil, nonce, data), k.gcm.Seal(nil, nonce[:], nil, data); !bytes.Equal(got, want) {
		t.Errorf("the tag is %x, want %x", got, want)
	}
}
