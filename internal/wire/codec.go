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

	"github.com/kettle-swarm/kettle/internal/source"
)

// Message is a pointer to one of this package's message types.
type Message any

// A frame is a type byte, a big-endian 32-bit length, and that many bytes.
const (
	HeaderLength = 5
	// DataFrame is the type of the frames that carry a piece's bytes.
	DataFrame = 0
	// PaddingFrame is a type that no release gives a message, so every one skips it.
	PaddingFrame = 199
	// MaxData bounds a data frame, and so how long a message waits behind one.
	MaxData = 256 << 10
	// MinData divides the length of every data frame but the last of a piece.
	MinData = 4 << 10
)

// ErrGarbled marks input that no correct peer sends.
var ErrGarbled = errors.New("garbled message")

// frames gives each message its frame type. Numbers are not reused within a version of the protocol.
var frames = [...]Message{
	1: Hello{},

	10: CoordinatorInfo{}, 11: Relay{}, 12: Join{}, 13: Goodbye{}, 14: Heartbeat{}, 15: Report{},
	16: Lease{}, 17: Revoke{}, 18: Prove{}, 19: Introduce{}, 20: Notice{},
	21: ReplicateBudget{}, 22: ReplicateAck{}, 23: Remind{}, 24: GiveUp{}, bundleFrame: Bundle{}, 26: Receipt{},
	27: Plan{}, 28: PlanFailing{}, 29: Follows{}, 58: Pause{}, 60: Export{}, 63: Allot{},

	30: Lookup{}, 31: Answer{}, 32: Withdraw{}, 33: Recall{}, 34: Memory{}, 35: Probe{},
	36: UsesHub{}, 37: LookupProgress{}, 38: Correction{}, 39: Refusal{},

	180: Parcel{}, 181: Contents{}, 182: PartRequest{}, 183: Part{}, 184: Tunnel{}, 185: Acquaintances{},

	40: Bitfield{}, 41: Decline{}, 42: Have{}, 43: Request{}, 44: Cancel{},
	45: Refuse{}, 46: Piece{}, 47: Complaint{}, 48: Layer{},

	50: Poll{}, 51: SiteStatus{}, 62: Forward{},

	52: Busy{}, 53: Ready{}, 54: Pass{}, 55: Uplink{}, 56: Bringing{}, 57: Exported{},

	70: Order{}, 71: JobStatus{}, 72: JobPoll{}, 73: JobReport{}, 74: Survey{}, 75: Summary{},

	82: InventoryRequest{},

	190: FindHolders{}, 191: Holders{}, 192: LayerRequest{}, 193: LeafRequest{}, 194: Hashes{}, 195: Demand{}, 196: DemandReply{},
	197: Fetching{}, 198: Streaming{},

	170: Compare{}, 171: CompareReply{},

	95: Help{}, 96: Locate{}, 97: Source{},

	101: Coding{}, 102: Reception{}, // 100 is CodedFrame.

	128: MachineQuery{}, 129: MachineList{}, 130: Command{}, 131: CommandResult{}, 132: Holdups{},

	140: TableCall{}, 142: TableFollow{}, 143: TableRows{}, 144: TableRequest{}, 145: TableAnswer{},

	146: Call{}, 147: Reply{},
}

// The options are constants that the library accepts, so neither call can fail.
var (
	encoding, _ = cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.UserBufferEncMode()
	decoding, _ = cbor.DecOptions{
		MaxNestedLevels:   16,
		MaxArrayElements:  max(maxPieces, source.MaxFiles),
		MaxMapPairs:       256, // The rest is room for the fields of later releases.
		IndefLength:       cbor.IndefLengthForbidden,
		TagsMd:            cbor.TagsForbidden,
		UTF8:              cbor.UTF8DecodeInvalid, // An ETag, or an origin's error, may hold any bytes.
		FieldNameMatching: cbor.FieldNameMatchingCaseSensitive,
	}.DecMode()
)

// prototype returns the zero message of a frame type, or nil.
func prototype(frame byte) Message {
	if int(frame) >= len(frames) {
		return nil
	}
	return frames[frame]
}

// Known reports whether this release has a message of the given frame type.
func Known(frame byte) bool { return prototype(frame) != nil }

// New returns an empty message of a known frame type.
func New(frame byte) Message { return reflect.New(reflect.TypeOf(frames[frame])).Interface() }

// PutHeader writes a frame header into b.
func PutHeader(b []byte, frame byte, length int) {
	b[0] = frame
	binary.BigEndian.PutUint32(b[1:], uint32(length))
}

// ParseHeader reads a frame header, and refuses an oversized frame.
func ParseHeader(b []byte) (frame byte, length int, err error) {
	frame = b[0]
	n := binary.BigEndian.Uint32(b[1:])
	if int64(n) > int64(limit(frame)) {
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
	length := buf.Len() - start - HeaderLength
	if length > limit(byte(frame)) {
		return fmt.Errorf("a %T of %d bytes is more than a peer accepts", m, length)
	}
	PutHeader(buf.Bytes()[start:], byte(frame), length)
	return nil
}

// Decode parses and validates a frame's body. A frame type from a later release
// gives a nil message and no error.
func Decode(frame byte, body []byte) (Message, error) {
	if !Known(frame) {
		return nil, nil
	}
	m := New(frame)
	if err := decodeInto(m, body); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrGarbled, err)
	}
	return m, nil
}

// decodeInto parses and validates a message, or the body of a call.
func decodeInto(m any, body []byte) error {
	if err := decoding.Wellformed(body); err != nil {
		return err
	}
	if footprint(body, reflect.TypeOf(m)) > MaxFootprint(len(body)) {
		return fmt.Errorf("%T of empty items", m)
	}
	if err := decoding.Unmarshal(body, m); err != nil {
		return err
	}
	if !valid(m) {
		return fmt.Errorf("%T out of range", m)
	}
	return nil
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
