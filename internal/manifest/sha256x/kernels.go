package sha256x

import "crypto/sha256"

// kernels are the shortcuts that a CPU offers. Each may be nil, and whatever
// they leave undone goes through crypto/sha256.
type kernels struct {
	// wide hashes 16 leaves.
	wide func(*[16][32]byte, *[16 * LeafSize]byte)
	// quad hashes four leaves.
	quad func(*[4][32]byte, *[4 * LeafSize]byte)
	// fused hashes the leaves and advances a state over them. The data is a
	// whole number of leaves.
	fused func(State, [][32]byte, []byte) State
	// pairFused and wideFused do that for each of two parts of the data, and of 16.
	pairFused func(*[2]State, [][32]byte, []byte)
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
		case whole >= 4 && k.quad != nil:
			n = 4
			k.quad((*[4][32]byte)(dst), (*[4 * LeafSize]byte)(data))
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
	switch stride := len(data) / Lanes; {
	case k.wideFused != nil:
		k.wideFused(states, dst, data)
	case k.pairFused != nil:
		for lane := 0; lane < Lanes; lane += 2 {
			k.pairFused((*[2]State)(states[lane:]), dst[lane*stride/LeafSize:], data[lane*stride:][:2*stride])
		}
	default:
		for lane, s := range states {
			states[lane] = k.advanceLeaves(s, dst[lane*stride/LeafSize:], data[lane*stride:][:stride])
		}
	}
}
