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

// func ghash256(hash *element, p *powers, data *byte, groups int)
TEXT ·ghash256(SB), NOSPLIT, $0-32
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

// MULTIPLY512 is MULTIPLY for the eight blocks in Z0 and Z4.
#define MULTIPLY512(at) \
	VPCLMULQDQ $0x00, (powers_whole+at)(AX), Z0, Z1 \
	VPCLMULQDQ $0x00, (powers_whole+at+64)(AX), Z4, Z5 \
	VPCLMULQDQ $0x11, (powers_whole+at)(AX), Z0, Z2 \
	VPCLMULQDQ $0x11, (powers_whole+at+64)(AX), Z4, Z6 \
	VPSHUFD $0x4e, Z0, Z3 \
	VPSHUFD $0x4e, Z4, Z7 \
	VPXORD Z0, Z3, Z3 \
	VPXORD Z4, Z7, Z7 \
	VPCLMULQDQ $0x00, (powers_folded+at)(AX), Z3, Z3 \
	VPCLMULQDQ $0x00, (powers_folded+at+64)(AX), Z7, Z7 \
	XOR3(Z1, Z5, Z8) \
	XOR3(Z2, Z6, Z10) \
	XOR3(Z3, Z7, Z9)

#define XOR3(a, b, to) VPTERNLOGD $0x96, a, b, to

#define LOAD512(at) \
	PREFETCHT0 (2048+at)(SI) \
	PREFETCHT0 (2048+at+64)(SI) \
	VMOVDQU64 (at)(SI), Z0 \
	VMOVDQU64 (at+64)(SI), Z4 \
	VPSHUFB Z12, Z0, Z0 \
	VPSHUFB Z12, Z4, Z4

#define REDUCE512(from, to) \
	VPCLMULQDQ $0x01, from, Z13, Z0 \
	VPSHUFD $0x4e, from, from \
	XOR3(from, Z0, to)

// func ghash512(hash *element, p *powers, data *byte, groups int)
// Its registers have the numbers of those above.
TEXT ·ghash512(SB), NOSPLIT, $0-32
	MOVQ hash+0(FP), DI
	MOVQ p+8(FP), AX
	MOVQ data+16(FP), SI
	MOVQ groups+24(FP), CX
	VMOVDQU (DI), X11
	VBROADCASTI32X4 reverse<>(SB), Z12
	VBROADCASTI32X4 polynomial<>(SB), Z13

group:
	VPXORD Z8, Z8, Z8
	VPXORD Z9, Z9, Z9
	VPXORD Z10, Z10, Z10
	LOAD512(128)
	MULTIPLY512(128)
	LOAD512(256)
	MULTIPLY512(256)
	LOAD512(384)
	MULTIPLY512(384)
	LOAD512(0)
	VPXORD Z11, Z0, Z0
	MULTIPLY512(0)

	XOR3(Z8, Z10, Z9)
	REDUCE512(Z8, Z9)
	REDUCE512(Z9, Z10)
	VEXTRACTI64X4 $1, Z10, Y0
	VPXOR Y0, Y10, Y10
	VEXTRACTI128 $1, Y10, X0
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
