package codec

// A sparse delta is a mask with a bit for each byte, and then the differences of the marked bytes. The mask is mostly
// zeros, so it is stored in the same way, as its own delta from zeros, until it is short. Nothing here depends on the
// type or the alignment of the values. See journal/deltas-at-memory-speed.md.

// shortMask is the length up to which a mask is stored as it is.
const shortMask = 8

var zeros [MaxLength / 8]byte

// appendSparse codes src against a base of the same length. Room is working memory, which the masks' deltas share.
func (s *scratch) appendSparse(frame, src, base, room []byte, effort Effort) []byte {
	mask, room := room[:maskLength(len(src))], room[maskLength(len(src)):]
	diffs := fastest.pack(mask, room, src, base)
	if len(mask) <= shortMask {
		frame = append(frame, mask...)
	} else {
		frame = s.appendSparse(frame, mask, zeros[:], room[len(diffs):], effort)
	}
	if effort == Quick {
		return append(frame, diffs...)
	}
	return s.appendStream(frame, diffs)
}

// readSparse applies a sparse delta to out, which holds its base.
func (s *scratch) readSparse(out []byte, in *input, room []byte, effort Effort) {
	mask, room := room[:maskLength(len(out))], room[maskLength(len(out)):]
	if len(mask) <= shortMask {
		copy(mask, in.bytes(len(mask)))
	} else {
		clear(mask)
		s.readSparse(mask, in, room, effort)
	}
	if marksPastEnd := len(out)%8 > 0 && mask[len(mask)-1]>>(len(out)%8) != 0; marksPastEnd || in.failed {
		in.fail()
		return
	}
	diffs := room[:countMarks(mask)]
	if effort == Quick {
		copy(diffs, in.bytes(len(diffs)))
	} else {
		s.readStream(diffs, in)
	}
	fastest.unpack(out, mask, diffs)
}
