// Asm generates package codec's kernels. It is a module of its own so that avo stays out of Kettle's dependencies.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// A kernel works on lines of so many bytes, each of which has one 64-bit word of the mask.
const lineLength = 64

func main() {
	ConstraintExpr("!purego")
	compareAVX2()
	packAVX512()
	unpackAVX512()
	Generate()
}

func compareAVX2() {
	TEXT("compareAVX2", NOSPLIT, "func(mask, src, base *byte, lines int)")
	Doc("compareAVX2 sets a bit of mask for each byte in which src differs from base.")
	Pragma("noescape")
	mask, src, base := pointer("mask"), pointer("src"), pointer("base")
	eachLine(mask, []Mem{src, base}, func() {
		for half := range 2 {
			equal, bits := YMM(), GP32()
			VMOVDQU(src.Offset(32*half), equal)
			VPCMPEQB(base.Offset(32*half), equal, equal)
			VPMOVMSKB(equal, bits)
			NOTL(bits)
			MOVL(bits, mask.Offset(4*half))
		}
	})
	RET()
}

func packAVX512() {
	TEXT("packAVX512", NOSPLIT, "func(mask, diffs, src, base *byte, lines int) int")
	Doc("packAVX512 is pack for whole lines. It writes up to a line past the last difference.")
	Pragma("noescape")
	mask, diffs, src, base := pointer("mask"), pointer("diffs"), pointer("src"), pointer("base")
	count := GP64()
	XORQ(count, count)
	eachLine(mask, []Mem{src, base}, func() {
		line, changed, bits := ZMM(), K(), GP64()
		VMOVDQU64(src, line)
		VPSUBB(base, line, line)
		VPTESTMB(line, line, changed)
		// Compressing straight into memory is many times slower on some processors.
		VPCOMPRESSB(line, changed, line)
		VMOVDQU64(line, diffs.Idx(count, 1))
		KMOVQ(changed, bits)
		MOVQ(bits, mask)
		POPCNTQ(bits, bits)
		ADDQ(bits, count)
	})
	Store(count, ReturnIndex(0))
	RET()
}

func unpackAVX512() {
	TEXT("unpackAVX512", NOSPLIT, "func(out, mask, diffs *byte, lines int) int")
	Doc("unpackAVX512 is unpack for whole lines, and returns how many differences it took. It reads up to a line past the last.")
	Pragma("noescape")
	out, mask, diffs := pointer("out"), pointer("mask"), pointer("diffs")
	count := GP64()
	XORQ(count, count)
	eachLine(mask, []Mem{out}, func() {
		line, changed, bits := ZMM(), K(), GP64()
		KMOVQ(mask, changed)
		VMOVDQU64(diffs.Idx(count, 1), line)
		VPEXPANDB_Z(line, changed, line)
		VPADDB(out, line, line)
		VMOVDQU64(line, out)
		MOVQ(mask, bits)
		POPCNTQ(bits, bits)
		ADDQ(bits, count)
	})
	Store(count, ReturnIndex(0))
	RET()
}

// eachLine emits body in a loop over the parameter "lines", which is at least one, and moves the pointers on each time.
func eachLine(mask Mem, data []Mem, body func()) {
	lines := Load(Param("lines"), GP64())
	Label("line")
	body()
	ADDQ(U8(lineLength/8), mask.Base)
	for _, p := range data {
		ADDQ(U8(lineLength), p.Base)
	}
	DECQ(lines)
	JNZ(LabelRef("line"))
	VZEROUPPER()
}

// pointer loads a pointer parameter.
func pointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }
