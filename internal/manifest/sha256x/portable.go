package sha256x

import (
	"crypto/sha256"
	"encoding"
)

// crypto/sha256 gives access to its state only in marshalled form: a magic
// string, the state, a partial block and the length so far. Package hash
// promises that this form stays readable by later releases.
const (
	marshalMagic = "sha\x03"
	marshalSize  = len(marshalMagic) + len(State{}) + BlockSize + 8
)

// advance runs whole blocks through crypto/sha256, starting from s.
func advance(s State, blocks []byte) State {
	var form [marshalSize]byte
	state := form[copy(form[:], marshalMagic):][:len(s)]
	copy(state, s[:])

	h := sha256.New()
	if err := h.(encoding.BinaryUnmarshaler).UnmarshalBinary(form[:]); err != nil {
		panic("digest: crypto/sha256 refused a state: " + err.Error())
	}
	h.Write(blocks)
	after, err := h.(encoding.BinaryAppender).AppendBinary(form[:0])
	if err != nil {
		panic("digest: crypto/sha256 withheld its state: " + err.Error())
	}
	return State(after[len(marshalMagic):])
}
