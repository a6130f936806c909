package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// Each SHA256RNDS2 waits for the one before, which leaves the unit idle part
// of the time. These kernels fill the gaps with a second state.

func compressPair(c tables) {
	TEXT("compressPair", NOSPLIT, "func(a, b *[8]uint32, p, q *byte, blocks int)")
	Doc("compressPair advances a over blocks from p, and b over blocks from q.")
	Pragma("noescape")
	a, b, p, q := newState("a"), newState("b"), newMessage("p"), newMessage("q")
	eachBlock([]Register{p.data.Base, q.data.Base}, func() {
		for t := 0; t < 64; t += 4 {
			fourRounds(c, t, p.schedule(c, t), a)
			fourRounds(c, t, q.schedule(c, t), b)
		}
		a.accumulate()
		b.accumulate()
	})
	RET()
}

func compressFused(c tables) {
	TEXT("compressFused", NOSPLIT, "func(a, b *[8]uint32, p *byte, blocks int)")
	Doc("compressFused advances both a and b over the same blocks from p.")
	Pragma("noescape")
	a, b, p := newState("a"), newState("b"), newMessage("p")
	eachBlock([]Register{p.data.Base}, func() {
		for t := 0; t < 64; t += 4 {
			fourRounds(c, t, p.schedule(c, t), a, b)
		}
		a.accumulate()
		b.accumulate()
	})
	RET()
}

// A state is the working variables, and where they were before this block.
type state struct {
	abef, cdgh VecVirtual
	before     Mem
}

func newState(param string) state {
	s := state{XMM(), XMM(), pointer(param)}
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

// A message is a pointer to a block, and the last 16 words of its schedule.
type message struct {
	data Mem
	w    [4]VecVirtual
}

func newMessage(param string) message {
	return message{pointer(param), [4]VecVirtual{XMM(), XMM(), XMM(), XMM()}}
}

// schedule returns W[t] to W[t+3], computed in place of W[t-16] to W[t-13].
func (m message) schedule(c tables, t int) VecVirtual {
	back := func(n int) VecVirtual { return m.w[(t+16-n)/4%4] }
	w := back(16)
	if t < 16 {
		VMOVDQU(m.data.Offset(4*t), w)
		VPSHUFB(c.bigEndian, w, w)
		return w
	}
	back7 := XMM()
	SHA256MSG1(back(12), w)
	VPALIGNR(U8(4), back(8), back(4), back7)
	VPADDD(back7, w, w)
	SHA256MSG2(back(4), w)
	return w
}

func compressQuad(c tables) {
	TEXT("compressQuad", NOSPLIT, "func(a, b, c, d *[8]uint32, p, q *byte, blocks int)")
	Pragma("noescape")
	a, b, cc, d := newState("a"), newState("b"), newState("c"), newState("d")
	p, q := pointer("p"), pointer("q")
	w := Mem{Base: GP64()}
	LEAQ(AllocLocal(3*64).Offset(63), w.Base)
	ANDQ(I8(-64), w.Base)
	var last [2]VecVirtual
	sched := func(i int, data Mem, t int) VecVirtual {
		back := func(n int) Mem { return w.Offset(i*64 + (t+16-n)%16*4) }
		x := XMM()
		if t < 16 {
			VMOVDQU(data.Offset(4*t), x)
			VPSHUFB(c.bigEndian, x, x)
		} else {
			VMOVDQU(back(16), x)
			SHA256MSG1(back(12), x)
			y := XMM()
			VPALIGNR(U8(4), back(8), last[i], y)
			VPADDD(y, x, x)
			SHA256MSG2(last[i], x)
		}
		VMOVDQU(x, back(16))
		last[i] = x
		return x
	}
	eachBlock([]Register{p.Base, q.Base}, func() {
		for t := 0; t < 64; t += 4 {
			fourRounds(c, t, sched(0, p, t), a, b)
			fourRounds(c, t, sched(1, q, t), cc, d)
		}
		a.accumulate()
		b.accumulate()
		cc.accumulate()
		d.accumulate()
	})
	RET()
}
