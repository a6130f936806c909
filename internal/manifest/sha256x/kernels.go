package sha256x

import "crypto/sha256"

// kernels are the shortcuts that a CPU offers. Each may be nil, and whatever
// they leave undone goes through crypto/sha256.
type kernels struct {
	// wide hashes 16 leaves.
	wide func(*[16][32]byte, *[16 * LeafSize]byte)
	// pair hashes two leaves.
	pair func(*[2][32]byte, *[2 * LeafSize]byte)
	// fused hashes the leaves and advances a state over them. The data is a
	// whole number of leaves.
	fused func(State, [][32]byte, []byte) State
	// wideFused does what fused does, for each of 16 parts of the data.
	wideFused func(*[Lanes]State, [][32]byte, []byte)
}

// fastest holds every kernel that this CPU can run.
var fastest = detect()

func (k kernels) leaves(dst [][32]byte, data []byte) {
	for len(data) > 0 {
		n := 1
		switch whole := len(data) / LeafSize; {
		case whole >= 16 && k.wide != nil:
			n = 16
			k.wide((*[16][32]byte)(dst), (*[16 * LeafSize]byte)(data))
		case whole >= 2 && k.pair != nil:
			n = 2
			k.pair((*[2][32]byte)(dst), (*[2 * LeafSize]byte)(data))
		default:
			dst[0] = sha256.Sum256(data[:min(len(data), LeafSize)])
		}
		dst, data = dst[n:], data[min(len(data), n*LeafSize):]
	}
}

func (k kernels) advanceLeaves(s State, dst [][32]byte, data []byte) State {
	if k.fused != nil {
		whole := len(data) / LeafSize
		s = k.fused(s, dst, data[:whole*LeafSize])
		dst, data = dst[whole:], data[whole*LeafSize:]
	}
	k.leaves(dst, data)
	return advance(s, data)
}

func (k kernels) advanceLanes(states *[Lanes]State, dst [][32]byte, data []byte) {
	if k.wideFused != nil {
		k.wideFused(states, dst, data)
		return
	}
	stride := len(data) / Lanes
	for lane, s := range states {
		states[lane] = k.advanceLeaves(s, dst[lane*stride/LeafSize:], data[lane*stride:][:stride])
	}
}
