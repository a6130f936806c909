package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"
)

// Message is a pointer to one of this package's message types.
type Message any

// A frame is a type byte, a big-endian 32-bit length, and that many bytes.
const (
	HeaderLength = 5
	// DataFrame is the type of the frames that carry a piece's bytes.
	DataFrame = 0
	// MaxData bounds a data frame, and so how long a message waits behind one.
	MaxData = 256 << 10
	// MaxMessage bounds any other frame. It holds a listing of 100,000 files.
	MaxMessage = 32 << 20
)

// ErrGarbled marks input that no correct peer sends.
var ErrGarbled = errors.New("garbled message")

// frames gives each message its frame type. Numbers are never reused.
var frames = [...]Message{
	1: Hello{},

	10: Standing{}, 11: Relay{}, 12: Enrol{}, 13: Goodbye{}, 14: Beat{}, 15: Report{},
	16: Lease{}, 17: Revoke{}, 18: Prove{}, 19: Introduce{}, 20: Notice{}, 21: Standby{},

	30: Lookup{}, 31: Answer{}, 32: Withdraw{}, 33: Recall{}, 34: Memory{},

	40: Offer{}, 41: Decline{}, 42: Have{}, 43: Request{}, 44: Cancel{},
	45: Refuse{}, 46: Piece{}, 47: Complaint{}, 48: Layer{},

	50: Poll{}, 51: Bulletin{},
}

// The options are constants that the library accepts, so neither call can fail.
var (
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.UserBufferEncMode()
	decoding, _ = cbor.DecOptions{
		MaxNestedLevels:  8,
		MaxArrayElements: 1 << 18, // the pieces of the largest file
		MaxMapPairs:      32,
		IndefLength:      cbor.IndefLengthForbidden,
	}.DecMode()
)

// PutHeader writes a frame header into b.
func PutHeader(b []byte, frame byte, length int) {
	b[0] = frame
	binary.BigEndian.PutUint32(b[1:], uint32(length))
}

// ParseHeader reads a frame header, and refuses an oversized frame.
func ParseHeader(b []byte) (frame byte, length int, err error) {
	frame, n := b[0], binary.BigEndian.Uint32(b[1:])
	if n > MaxMessage || (frame == DataFrame && n > MaxData) {
		return 0, 0, fmt.Errorf("%w: frame of %d bytes", ErrGarbled, n)
	}
	return frame, int(n), nil
}

// Encode appends a message's frame to buf.
func Encode(buf *bytes.Buffer, m Message) error {
	kind := reflect.TypeOf(m).Elem()
	frame := slices.IndexFunc(frames[:], func(f Message) bool { return reflect.TypeOf(f) == kind })
	if frame < 0 {
		return fmt.Errorf("%T is not a message", m)
	}
	start := buf.Len()
	buf.Write(make([]byte, HeaderLength))
	if err := encoding.MarshalToBuffer(m, buf); err != nil {
		return fmt.Errorf("encode %T: %w", m, err)
	}
	PutHeader(buf.Bytes()[start:], byte(frame), buf.Len()-start-HeaderLength)
	return nil
}

// Decode parses and validates a frame's body. A frame type from a later release
// gives a nil message and no error.
func Decode(frame byte, body []byte) (Message, error) {
	if int(frame) >= len(frames) || frames[frame] == nil {
		return nil, nil
	}
	m := reflect.New(reflect.TypeOf(frames[frame])).Interface()
	if err := decoding.Unmarshal(body, m); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrGarbled, err)
	}
	if !valid(m) {
		return nil, fmt.Errorf("%w: %T out of range", ErrGarbled, m)
	}
	return m, nil
}

// ReadBody reads a frame's body. Memory grows with what arrives, not with what
// the header promised.
func ReadBody(r io.Reader, length int) ([]byte, error) {
	const step = 64 << 10
	var body []byte
	for len(body) < length {
		have := len(body)
		more := min(length-have, max(have, step))
		body = slices.Grow(body, more)[:have+more]
		if _, err := io.ReadFull(r, body[have:]); err != nil {
			return nil, err
		}
	}
	return body, nil
}
