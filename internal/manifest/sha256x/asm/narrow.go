package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A narrow kernel uses the processor's SHA-256 instructions. Each round waits for the one before, which leaves the unit
// idle half of the time. A second state fills most of the gaps, and four fill all.
type narrow struct {
	name, doc string
	// Each message advances as many states, which share its schedule.
	messages, each int
}

const narrowSignature = "(h *[4][8]uint32, p *byte, stride, blocks int)"

var narrowKernels = []narrow{
	{"compressQuad", "advances each h[i] over blocks from p+i*stride.", 4, 1},
	{"compressFused", "advances h[0] and h[1] over blocks from p.", 1, 2},
	{"compressPairFused", "advances h[0] and h[1] over blocks from p, and the others over blocks from p+stride.", 2, 2},
}

func (k narrow) amd64(c tables) {
	TEXT(k.name, NOSPLIT, "func"+narrowSignature)
	Doc(k.name + " " + k.doc)
	Pragma("noescape")
	h, w := pointer("h"), cacheLines(k.messages)
	states := make([]state, k.messages*k.each)
	for i := range states {
		states[i] = newState(h.Offset(32 * i))
	}
	pointers, stride := []Register{pointer("p").Base}, Load(Param("stride"), GP64())
	for i := range k.messages - 1 {
		pointers = append(pointers, GP64())
		LEAQ(Mem{Base: pointers[i], Index: stride, Scale: 1}, pointers[i+1])
	}
	messages := make([]message, k.messages)
	for i := range messages {
		messages[i] = message{data: Mem{Base: pointers[i]}, w: w.Offset(64 * i)}
	}
	eachBlock(pointers, func() {
		for t := 0; t < 64; t += 4 {
			for i := range messages {
				fourRounds(c, t, messages[i].schedule(c, t), states[i*k.each:][:k.each]...)
			}
		}
		for _, s := range states {
			s.accumulate()
		}
	})
	RET()
}

// A state is the working variables, and where they were before this block.
type state struct {
	abef, cdgh VecVirtual
	before     Mem
}

func newState(before Mem) state {
	s := state{XMM(), XMM(), before}
	VMOVDQU(s.before, s.abef)
	VMOVDQU(s.before.Offset(16), s.cdgh)
	return s
}

func (s state) accumulate() {
	for i, half := range []VecVirtual{s.abef, s.cdgh} {
		VPADDD(s.before.Offset(16*i), half, half)
		VMOVDQU(half, s.before.Offset(16*i))
	}
}

// fourRounds emits rounds t to t+3 on each state. SHA256RNDS2 takes W+K in X0.
func fourRounds(c tables, t int, w VecVirtual, states ...state) {
	VPADDD(c.k.Offset(4*t), w, X0)
	for _, s := range states {
		SHA256RNDS2(X0, s.abef, s.cdgh)
	}
	VPSHUFD(U8(0b1110), X0, X0)
	for _, s := range states {
		SHA256RNDS2(X0, s.cdgh, s.abef)
	}
}

// A message is a pointer to a block, and the last 16 words of its schedule. Only the last four fit in a register.
type message struct {
	data, w Mem
	last    VecVirtual
}

// schedule returns W[t] to W[t+3], and stores them in place of W[t-16] to W[t-13].
func (m *message) schedule(c tables, t int) VecVirtual {
	back := func(n int) Mem { return m.w.Offset((t + 16 - n) % 16 * 4) }
	w := XMM()
	if t < 16 {
		VMOVDQU(m.data.Offset(4*t), w)
		VPSHUFB(c.bigEndian, w, w)
	} else {
		back7 := XMM()
		VMOVDQU(back(16), w)
		SHA256MSG1(back(12), w)
		VPALIGNR(U8(4), back(8), m.last, back7)
		VPADDD(back7, w, w)
		SHA256MSG2(m.last, w)
	}
	VMOVDQU(w, back(16))
	m.last = w
	return w
}
