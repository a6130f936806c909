// Asm generates package sha256x's kernels. It is a module of its own so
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
	for _, k := range narrowKernels {
		k.amd64(tables)
	}
	compressWide(tables)
	compressWideFused(tables)
	Generate()
	writeARM64("../compress_arm64")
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

// cacheLines returns room on the stack that starts on a cache line.
func cacheLines(n int) Mem {
	m := Mem{Base: GP64()}
	LEAQ(AllocLocal((n+1)*64).Offset(63), m.Base)
	ANDQ(I8(-64), m.Base)
	return m
}
