package source

import (
	"encoding/binary"
	"errors"
)

// MarshalBinary returns the key as it travels between nodes: the kind, the
// digest, and the size as a varint.
func (k Key) MarshalBinary() ([]byte, error) {
	b := make([]byte, 0, 1+len(k.Digest)+binary.MaxVarintLen64)
	b = append(append(b, byte(k.Kind)), k.Digest[:]...)
	return binary.AppendUvarint(b, uint64(k.Size)), nil
}

// UnmarshalBinary reverses MarshalBinary.
func (k *Key) UnmarshalBinary(b []byte) error {
	const fixed = 1 + len(k.Digest)
	if len(b) > fixed {
		size, n := binary.Uvarint(b[fixed:])
		if n == len(b)-fixed && size <= MaxSize {
			*k = Key{Kind: Kind(b[0]), Digest: [32]byte(b[1:]), Size: int64(size)}
			return nil
		}
	}
	return errors.New("malformed source key")
}
