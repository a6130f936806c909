// Package auth turns the one secret that a fleet shares into the credentials
// with which its nodes recognise each other.
package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"errors"
	"strings"
)

// Key is a fleet's shared secret.
type Key [32]byte

// NewKey returns a random key.
func NewKey() Key {
	var k Key
	rand.Read(k[:])
	return k
}

// ParseKey reads a key in the form that Text gives it.
func ParseKey(text string) (Key, error) {
	b, err := base64.StdEncoding.Strict().DecodeString(strings.TrimSpace(text))
	if err != nil || len(b) != len(Key{}) {
		return Key{}, errors.New("not a fleet key; make one with `kettle keygen`")
	}
	return Key(b), nil
}

// Text returns the secret itself, in base64.
func (k Key) Text() string { return base64.StdEncoding.EncodeToString(k[:]) }

// String hides the secret from logs.
func (Key) String() string { return "(fleet key)" }

// Fingerprint lets nodes tell that they hold the same hub token without either
// sending it. No token has the zero fingerprint.
func (k Key) Fingerprint(token string) [16]byte {
	if token == "" {
		return [16]byte{}
	}
	return [16]byte(k.derive("kettle token v1 " + token))
}

// Describe names some keys, in order, without giving them away.
func Describe(first Key, others ...Key) string {
	var names []string
	for _, key := range append([]Key{first}, others...) {
		id := key.Fingerprint("key\n") // No token has a line break.
		names = append(names, hex.EncodeToString(id[:4]))
	}
	return strings.Join(names, ", ")
}

func (k Key) derive(label string) []byte {
	mac := hmac.New(sha256.New, k[:])
	mac.Write([]byte(label))
	return mac.Sum(nil)
}
