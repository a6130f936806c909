//go:build !purego

#include "textflag.h"
#include "go_asm.h"

DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

DATA polynomial<>+0(SB)/8, $1
DATA polynomial<>+8(SB)/8, $0xc200000000000000
GLOBL polynomial<>(SB), RODATA|NOPTR, $16

#define LOW Y8
#define MIDDLE Y9
#define HIGH Y10
#define REVERSE Y12
#define POLYNOMIAL Y13

// LOAD puts two blocks in Y0.
#define LOAD(at) \
	VMOVDQU (at)(SI), Y0 \
	VPSHUFB REVERSE, Y0, Y0

// MULTIPLY adds their products with their powers to the three sums of Karatsuba's method.
#define MULTIPLY(at) \
	VPCLMULQDQ $0x00, (powers_whole+at)(AX), Y0, Y1 \
	VPCLMULQDQ $0x11, (powers_whole+at)(AX), Y0, Y2 \
	VPSHUFD $0x4e, Y0, Y3 \
	VPXOR Y0, Y3, Y3 \
	VPCLMULQDQ $0x00, (powers_folded+at)(AX), Y3, Y3 \
	VPXOR Y1, LOW, LOW \
	VPXOR Y2, HIGH, HIGH \
	VPXOR Y3, MIDDLE, MIDDLE

// LINE takes one cache line. The processor's own prefetch stops at the end of each page.
#define LINE(at) \
	PREFETCHT0 (2048+at)(SI) \
	LOAD(at) \
	MULTIPLY(at) \
	LOAD(at+32) \
	MULTIPLY(at+32)

// REDUCE folds one sum into the next higher.
#define REDUCE(from, to) \
	VPCLMULQDQ $0x01, from, POLYNOMIAL, Y0 \
	VPSHUFD $0x4e, from, from \
	VPXOR from, to, to \
	VPXOR Y0, to, to

// func ghash(hash *element, p *powers, data *byte, groups int)
TEXT ·ghash(SB), NOSPLIT, $0-32
	MOVQ hash+0(FP), DI
	MOVQ p+8(FP), AX
	MOVQ data+16(FP), SI
	MOVQ groups+24(FP), CX
	VMOVDQU (DI), X11
	VBROADCASTI128 reverse<>(SB), REVERSE
	VBROADCASTI128 polynomial<>(SB), POLYNOMIAL

group:
	VPXOR LOW, LOW, LOW
	VPXOR MIDDLE, MIDDLE, MIDDLE
	VPXOR HIGH, HIGH, HIGH
	PREFETCHT0 2048(SI)
	LOAD(32)
	MULTIPLY(32)
	LINE(64)
	LINE(128)
	LINE(192)
	LINE(256)
	LINE(320)
	LINE(384)
	LINE(448)

	// Only the first block waits for the hash so far, so it goes last.
	LOAD(0)
	VPXOR Y11, Y0, Y0
	MULTIPLY(0)

	VPXOR LOW, MIDDLE, MIDDLE
	VPXOR HIGH, MIDDLE, MIDDLE
	REDUCE(LOW, MIDDLE)
	REDUCE(MIDDLE, HIGH)
	VEXTRACTI128 $1, HIGH, X0
	VPXOR X0, X10, X11
	ADDQ $const_groupSize, SI
	DECQ CX
	JNZ group

	VMOVDQU X11, (DI)
	VZEROUPPER
	RET

// func hasVPCLMULQDQ() bool
TEXT ·hasVPCLMULQDQ(SB), NOSPLIT, $0-1
	MOVL $7, AX
	XORL CX, CX
	CPUID
	BTL $10, CX
	SETCS ret+0(FP)
	RET
