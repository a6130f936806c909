package main

import (
	"math"
	"math/big"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
)

// tables are the kernels' constants.
type tables struct {
	k         Mem // the 64 round constants
	bigEndian Mem // a byte shuffle that reverses each word
	zipLow    Mem // word indices that interleave the low halves of two vectors
	zipHigh   Mem // and their high halves
}

func newTables() tables {
	return tables{
		k:         table("k", 64, roundConstant),
		bigEndian: table("bigEndian", 16, func(i int) int { return 0x00010203 + i%4*0x04040404 }),
		zipLow:    table("zipLow", 16, func(i int) int { return i/2 + i%2*16 }),
		zipHigh:   table("zipHigh", 16, func(i int) int { return i/2 + i%2*16 + 8 }),
	}
}

func table(name string, words int, word func(int) int) Mem {
	m := GLOBL(name, RODATA|NOPTR)
	for i := range words {
		DATA(4*i, U32(word(i)))
	}
	return m
}

// roundConstant is the first 32 fractional bits of the t-th prime's cube root.
func roundConstant(t int) int {
	var prime int64
	for t >= 0 {
		if prime++; big.NewInt(prime).ProbablyPrime(0) {
			t--
		}
	}
	_, fraction := math.Modf(math.Cbrt(float64(prime)))
	return int(fraction * (1 << 32))
}
