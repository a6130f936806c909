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
