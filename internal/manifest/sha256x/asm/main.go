// Asm generates package sha256x's amd64 kernels. It is a module of its own so
// that avo stays out of Kettle's dependencies. Names follow FIPS 180-4.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	. "github.com/mmcloughlin/avo/reg"
)

const blockSize = 64

func main() {
	ConstraintExpr("!purego")
	tables := newTables()
	hasSHA()
	compressPair(tables)
	compressFused(tables)
	compressWide(tables)
	compressWideFused(tables)
	Generate()
}

// hasSHA exists because golang.org/x/sys/cpu does not report this feature.
func hasSHA() {
	TEXT("hasSHA", NOSPLIT, "func() bool")
	Doc("hasSHA reports whether the CPU has the SHA extensions. It needs CPUID leaf 7.")
	MOVL(U32(7), EAX)
	XORL(ECX, ECX)
	CPUID()
	BTL(U8(29), EBX)
	SETCS(AL)
	Store(AL, ReturnIndex(0))
	RET()
}

// eachBlock emits body in a loop over the parameter "blocks", which is at
// least one, and moves the pointers on by a block each time.
func eachBlock(pointers []Register, body func()) {
	blocks := Load(Param("blocks"), GP64())
	Label("block")
	body()
	for _, p := range pointers {
		ADDQ(U8(blockSize), p)
	}
	DECQ(blocks)
	JNZ(LabelRef("block"))
}

// pointer loads a pointer parameter.
func pointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }
