package wire

import (
	"bytes"
	"errors"
)

// Tunnel is the next event of a link that runs inside a session. With a Purpose it opens the link, with a message it passes that
// on, and with neither it closes the link.
type Tunnel struct {
	// Link is drawn by the end that opens it.
	Link uint64 `cbor:"1,keyasint"`
	// Serial counts the sender's events on the link, since one that travels as a parcel can be overtaken.
	Serial  uint64  `cbor:"2,keyasint,omitzero"`
	Purpose Purpose `cbor:"3,keyasint,omitzero"`
	// Frame is the encoded message, which a group's leader need not decode. Contents has the parts that may be long.
	Frame    []byte    `cbor:"4,keyasint,omitempty"`
	Contents *Contents `cbor:"5,keyasint,omitzero"`
}

func (t *Tunnel) valid() bool { return t.Contents == nil || t.Contents.valid() }

// Enclose returns the event that passes a message on. What many members are sent alike is kept apart, so that their parcels are equal.
func Enclose(m Message) (*Tunnel, error) {
	var contents Contents
	switch whole := m.(type) {
	case *TableRows:
		rest := *whole
		contents.Records, rest.Records, m = whole.Records, nil, &rest
	case *Reply:
		if found, ok := whole.Result.Value.(*SearchReply); ok {
			reply, rest := *whole, *found
			contents.Files, rest.Files = found.Files, nil
			reply.Result, m = Body{&rest}, &reply
		}
	}
	var frame bytes.Buffer
	if err := Encode(&frame, m); err != nil {
		return nil, err
	}
	t := &Tunnel{Frame: frame.Bytes()}
	if frame.Len() > LongContents {
		t.Frame, contents.Frame = nil, frame.Bytes()
	}
	if len(contents.Records)+len(contents.Files)+len(contents.Frame) > 0 {
		t.Contents = &contents
	}
	return t, nil
}

// Closes reports whether the event ends its link.
func (t *Tunnel) Closes() bool { return t.Purpose == 0 && len(t.Frame) == 0 && t.Contents == nil }

// Message undoes [Enclose]. Like [Decode], it returns nil for a message of a later release.
func (t *Tunnel) Message() (Message, error) {
	frame, contents := t.Frame, Contents{}
	if t.Contents != nil {
		contents = *t.Contents
	}
	if len(frame) == 0 {
		frame = contents.Frame
	}
	if len(frame) < HeaderLength {
		return nil, ErrGarbled
	}
	kind, length, err := ParseHeader(frame)
	if err != nil || HeaderLength+length > len(frame) {
		return nil, errors.Join(ErrGarbled, err)
	}
	m, err := Decode(kind, frame[HeaderLength:][:length]) // What follows it is a later release's.
	switch m := m.(type) {
	case *TableRows:
		m.Records = contents.Records
	case *Reply:
		if found, ok := m.Result.Value.(*SearchReply); ok {
			found.Files = contents.Files
		}
	}
	return m, err
}
