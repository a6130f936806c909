package wire

const (
	// CodedFrame is the type of the frames that carry a piece's bytes compressed or as a delta. The body is the decoded
	// length, big-endian, followed by blocks in the format of package codec.
	CodedFrame = 100
	// CodedPrefix is the length of that number.
	CodedPrefix = 4

	// MaxBases bounds the files that a Coding offers.
	MaxBases = 4096
)

// Coding says that the sender accepts coded frames in answer to the requests that follow on this link.
// It replaces any earlier Coding.
type Coding struct {
	// Rate, if set, is the most that the sender's site takes from the receiver's, in bytes a second.
	Rate int64 `cbor:"1,keyasint,omitzero"`
	// Bases are stored files against which the sender can apply deltas, the most recently used first.
	// Each is the first eight bytes of a file's SHA-256, big-endian.
	Bases []uint64 `cbor:"2,keyasint,omitempty"`
	// Owner, if set, stands for a private repository that every user who waits for these pieces may read.
	// No other repository's private files may serve as bases.
	Owner [16]byte `cbor:"3,keyasint,omitzero"`
}

// DecodingUnit is the number of bytes for which a Reception gives the time.
const DecodingUnit = 1 << 10

// Reception tells a supplier what it cannot see from its own end, so that it can choose how to code. It applies to the
// requests that follow on this link.
type Reception struct {
	// Rate is the most that the sender has been seen to receive since its port was last full, in bytes a second.
	Rate int64 `cbor:"1,keyasint,omitzero"`
	// Full is set if the network has lately been the limit. Otherwise Rate is only a lower bound.
	Full bool `cbor:"3,keyasint,omitzero"`
	// Decoding is how many nanoseconds the sender has lately taken to decode DecodingUnit bytes, reading of bases included.
	Decoding int64 `cbor:"2,keyasint,omitzero"`
}

func (m *Reception) valid() bool { return m.Rate >= 0 && m.Decoding >= 0 }

// Outdates reports whether a reception differs enough from an earlier one to be worth a message.
func (m Reception) Outdates(earlier Reception) bool {
	differ := func(a, b int64) bool { return 2*max(a, b) > 3*min(a, b) }
	// Under a nanosecond a byte, the time changes no choice.
	return m.Full != earlier.Full || differ(m.Rate, earlier.Rate) ||
		differ(max(m.Decoding, DecodingUnit), max(earlier.Decoding, DecodingUnit))
}
