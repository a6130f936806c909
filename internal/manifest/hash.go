package manifest

import (
	"bytes"
	"encoding/hex"
	"fmt"
)

// Hash is a SHA-256 value: a tree node, a content digest or an identifier.
type Hash [32]byte

// ParseHash reads 64 lowercase hexadecimal digits.
func ParseHash(s string) (h Hash, _ error) {
	err := h.UnmarshalText([]byte(s))
	return h, err
}

// String returns the hash in lowercase hexadecimal.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// IsZero reports whether the hash is unset.
func (h Hash) IsZero() bool { return h == Hash{} }

// MarshalText implements encoding.TextMarshaler.
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hash) UnmarshalText(text []byte) error {
	b, err := hex.AppendDecode(make([]byte, 0, len(h)), text)
	if err != nil || len(b) != len(h) || bytes.ContainsAny(text, "ABCDEF") {
		return fmt.Errorf("%q is not 64 lowercase hexadecimal digits", string(text))
	}
	*h = Hash(b)
	return nil
}
