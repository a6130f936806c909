package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// Truth tables for VPTERNLOGD.
const (
	xor = U8(0x96)
	ch  = U8(0xca)
	maj = U8(0xe8)
)

func compressWide(c tables) {
	TEXT("compressWide", 0, "func(h *[8][16]uint32, p *byte, stride, blocks int)")
	Doc("compressWide advances 16 states, where h[i][lane] is word i of a lane's",
		"state and its blocks start at p+lane*stride.")
	Pragma("noescape")
	wide(c, pointer("h"))
}

func compressWideFused(c tables) {
	TEXT("compressWideFused", 0, "func(a, b *[8][16]uint32, p *byte, stride, blocks int)")
	Doc("compressWideFused does what compressWide does, for both a and b.")
	Pragma("noescape")
	wide(c, pointer("a"), pointer("b"))
}

// wide is textbook SHA-256, with a vector of 16 words for each word. The states share one message schedule. It is on
// the stack, since two states leave no room for it in the registers.
func wide(c tables, states ...Mem) {
	p, stride := pointer("p"), Load(Param("stride"), GP64())
	w := cacheLines(16)
	v := make([][8]VecVirtual, len(states))
	eachBlock([]Register{p.Base}, func() {
		for t, wt := range transpose(c, loadBlocks(c, p, stride)) {
			VMOVDQA32(wt, w.Offset(64*t))
		}
		for s, h := range states {
			for i := range v[s] {
				v[s][i] = load(h.Offset(64 * i))
			}
		}
		for t := range 64 {
			wk := schedule(w, t)
			VPADDD_BCST(c.k.Offset(4*t), wk, wk)
			for s := range v {
				v[s] = round(v[s], wk)
			}
		}
		for s, h := range states {
			for i, word := range v[s] {
				VPADDD(h.Offset(64*i), word, word)
				VMOVDQU32(word, h.Offset(64*i))
			}
		}
	})
	VZEROUPPER()
	RET()
}

// loadBlocks returns one block of each lane.
func loadBlocks(c tables, p Mem, stride Register) (blocks [16]VecVirtual) {
	lane := Mem{Base: GP64()}
	MOVQ(p.Base, lane.Base)
	for i := range blocks {
		blocks[i] = load(lane)
		PREFETCHT1(lane.Offset(2 * blockSize)) // The processor does not follow 16 streams by itself.
		VPSHUFB(c.bigEndian, blocks[i], blocks[i])
		ADDQ(stride, lane.Base)
	}
	return blocks
}

// transpose turns 16 rows into 16 columns by four perfect shuffles.
func transpose(c tables, rows [16]VecVirtual) [16]VecVirtual {
	low, high := ZMM(), ZMM()
	VMOVDQU32(c.zipLow, low)
	VMOVDQU32(c.zipHigh, high)
	for range 4 {
		var next [16]VecVirtual
		for i := range 8 {
			next[2*i], next[2*i+1] = rows[i], clone(rows[i])
			VPERMT2D(rows[i+8], low, next[2*i])
			VPERMT2D(rows[i+8], high, next[2*i+1])
		}
		rows = next
	}
	return rows
}

// schedule returns W[t], and stores it in place of W[t-16].
func schedule(w Mem, t int) VecVirtual {
	back := func(n int) Mem { return w.Offset((t + 16 - n) % 16 * 64) }
	wt := load(back(16))
	if t >= 16 {
		VPADDD(back(7), wt, wt)
		VPADDD(sigma(load(back(15)), 7, 18, 3, VPSRLD), wt, wt)
		VPADDD(sigma(load(back(2)), 17, 19, 10, VPSRLD), wt, wt)
		VMOVDQA32(wt, back(16))
	}
	return wt
}

// round renames the working variables instead of moving them. After 64 rounds
// each is back in the register where it began.
func round(v [8]VecVirtual, wk VecVirtual) [8]VecVirtual {
	a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
	VPADDD(wk, h, h)
	VPADDD(logic(ch, clone(e), f, g), h, h)
	VPADDD(sigma(e, 6, 11, 25, VPRORD), h, h)
	VPADDD(h, d, d)
	t2 := logic(maj, clone(a), b, c)
	VPADDD(sigma(a, 2, 13, 22, VPRORD), t2, t2)
	VPADDD(t2, h, h)
	return [8]VecVirtual{h, a, b, c, d, e, f, g}
}

// sigma xors x rotated by i, rotated by j, and moved by k as last moves it.
func sigma(x VecVirtual, i, j, k U8, last func(...Op)) VecVirtual {
	xi, xj, xk := ZMM(), ZMM(), ZMM()
	VPRORD(i, x, xi)
	VPRORD(j, x, xj)
	last(k, x, xk)
	return logic(xor, xi, xj, xk)
}

// logic overwrites x with truth(x, y, z).
func logic(truth U8, x, y, z VecVirtual) VecVirtual {
	VPTERNLOGD(truth, z, y, x)
	return x
}

func clone(x VecVirtual) VecVirtual {
	y := ZMM()
	VMOVDQA32(x, y)
	return y
}

func load(m Mem) VecVirtual {
	x := ZMM()
	VMOVDQU32(m, x)
	return x
}
