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

// compressWide is textbook SHA-256, with a vector of 16 words for each word.
func compressWide(c tables) {
	TEXT("compressWide", NOSPLIT, "func(h *[8][16]uint32, p *byte, stride, blocks int)")
	Doc("compressWide advances 16 states, where h[i][lane] is word i of a lane's",
		"state and its blocks start at p+lane*stride.")
	Pragma("noescape")
	h, p, stride := pointer("h"), pointer("p"), Load(Param("stride"), GP64())
	var v [8]VecVirtual
	for i := range v {
		v[i] = ZMM()
		VMOVDQU32(h.Offset(64*i), v[i])
	}
	eachBlock([]Register{p.Base}, func() {
		w := transpose(c, loadBlocks(c, p, stride))
		for t := range 64 {
			v = round(v, c.k.Offset(4*t), schedule(w, t))
		}
		for i := range v {
			VPADDD(h.Offset(64*i), v[i], v[i])
			VMOVDQU32(v[i], h.Offset(64*i))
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
		blocks[i] = ZMM()
		VMOVDQU32(lane, blocks[i])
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

// schedule returns W[t], computed in place of W[t-16].
func schedule(w [16]VecVirtual, t int) VecVirtual {
	wt := w[t%16]
	if t >= 16 {
		VPADDD(sigma(w[(t-15)%16], 7, 18, 3, VPSRLD), wt, wt)
		VPADDD(w[(t-7)%16], wt, wt)
		VPADDD(sigma(w[(t-2)%16], 17, 19, 10, VPSRLD), wt, wt)
	}
	return wt
}

// round renames the working variables instead of moving them. After 64 rounds
// each is back in the register where it began.
func round(v [8]VecVirtual, k Mem, w VecVirtual) [8]VecVirtual {
	a, b, c, d, e, f, g, h := v[0], v[1], v[2], v[3], v[4], v[5], v[6], v[7]
	VPADDD_BCST(k, h, h)
	VPADDD(w, h, h)
	VPADDD(logic(ch, clone(e), f, g), h, h)
	VPADDD(sigma(e, 6, 11, 25, VPRORD), h, h)
	VPADDD(h, d, d)
	VPADDD(logic(maj, clone(a), b, c), h, h)
	VPADDD(sigma(a, 2, 13, 22, VPRORD), h, h)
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
