// Asm generates package codec's kernels. It is a module of its own so that avo stays out of Kettle's dependencies.
package main

import (
	"encoding/binary"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

// A kernel works on lines of so many bytes, each of which has one 64-bit word of the mask.
const lineLength = 64

func main() {
	ConstraintExpr("!purego")
	compareAVX2()
	gatherAVX2()
	unpackAVX2()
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

func gatherAVX2() {
	TEXT("gatherAVX2", NOSPLIT, "func(mask, diffs, src, base *byte, lines int) int")
	Doc("gatherAVX2 writes the differences of the bytes that mask marks, and up to eight bytes more. Lines is a multiple of eight.")
	Pragma("noescape")
	mask, diffs, src, base := pointer("mask"), pointer("diffs"), pointer("src"), pointer("base")
	table := shuffles("gathering", func(place, rank int) (to, from int) { return rank, place })
	eachMarkedGroup(mask, []Mem{src, base}, func(group, marks, count Register) {
		ours, theirs, order := XMM(), XMM(), XMM()
		VMOVQ(src.Idx(group, 8), ours)
		VMOVQ(base.Idx(group, 8), theirs)
		VMOVQ(table.Idx(marks, 8), order)
		VPSUBB(theirs, ours, ours)
		VPSHUFB(order, ours, ours)
		VMOVQ(ours, diffs.Idx(count, 1))
	})
}

func unpackAVX2() {
	TEXT("unpackAVX2", NOSPLIT, "func(out, mask, diffs *byte, lines int) int")
	Doc("unpackAVX2 is like unpackAVX512. Lines is a multiple of eight.")
	Pragma("noescape")
	out, mask, diffs := pointer("out"), pointer("mask"), pointer("diffs")
	table := shuffles("spreading", func(place, rank int) (to, from int) { return place, rank })
	eachMarkedGroup(mask, []Mem{out}, func(group, marks, count Register) {
		changes, theirs, order := XMM(), XMM(), XMM()
		VMOVQ(diffs.Idx(count, 1), changes)
		VMOVQ(out.Idx(group, 8), theirs)
		VMOVQ(table.Idx(marks, 8), order)
		VPSHUFB(order, changes, changes)
		VPADDB(changes, theirs, theirs)
		VMOVQ(theirs, out.Idx(group, 8))
	})
}

// shuffles returns a table with an operand of VPSHUFB for each byte of a mask. Move says what becomes of the bit at some
// place, which has so many set bits below it. All other bytes become zero.
func shuffles(name string, move func(place, rank int) (to, from int)) Mem {
	table := GLOBL(name, RODATA|NOPTR)
	for marks := range 256 {
		order, rank := [8]byte{0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80, 0x80}, 0
		for place := range 8 {
			if marks>>place&1 == 1 {
				to, from := move(place, rank)
				order[to] = byte(from)
				rank++
			}
		}
		DATA(8*marks, U64(binary.LittleEndian.Uint64(order[:])))
	}
	address := Mem{Base: GP64()}
	LEAQ(table, address.Base)
	return address
}

// eachMarkedGroup emits the rest of a function. It runs body for each group of eight bytes that has marks, with the count of
// the marks before, and returns the count of all. Taking eight lines at a time leaves one mispredicted branch in 512 bytes.
func eachMarkedGroup(mask Mem, data []Mem, body func(group, marks, count Register)) {
	lines, count, zero := Load(Param("lines"), GP64()), GP64(), YMM()
	XORQ(count, count)
	VPXOR(zero, zero, zero)
	Label("lines")
	marked, upper, empty := GP64(), GP64(), YMM()
	VPCMPEQB(mask, zero, empty)
	VPMOVMSKB(empty, marked.As32())
	VPCMPEQB(mask.Offset(32), zero, empty)
	VPMOVMSKB(empty, upper.As32())
	SHLQ(U8(32), upper)
	ORQ(upper, marked)
	XORQ(I8(-1), marked)
	JZ(LabelRef("next"))

	Label("group")
	group, marks := GP64(), GP64()
	TZCNTQ(marked, group)
	MOVBQZX(mask.Idx(group, 1), marks)
	body(group, marks, count)
	POPCNTQ(marks, marks)
	ADDQ(marks, count)
	BLSRQ(marked, marked)
	JNZ(LabelRef("group"))

	Label("next")
	ADDQ(U8(lineLength), mask.Base)
	for _, p := range data {
		ADDQ(U32(8*lineLength), p.Base)
	}
	SUBQ(U8(8), lines)
	JNZ(LabelRef("lines"))
	VZEROUPPER()
	Store(count, ReturnIndex(0))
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
