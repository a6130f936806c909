//go:build !purego

package codec

import "golang.org/x/sys/cpu"

// detect honours GODEBUG=cpu.avx512f=off and cpu.avx2=off, as package cpu does.
func detect() (sets []kernels) {
	if cpu.X86.HasAVX2 && cpu.X86.HasBMI1 {
		sets = append(sets, kernels{packAVX2, unpackAVX2})
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 {
		sets = append(sets, kernels{packAVX512, unpackAVX512})
	}
	return sets
}

func packAVX2(mask, diffs, src, base *byte, lines int) int {
	compareAVX2(mask, src, base, lines)
	return gatherAVX2(mask, diffs, src, base, lines)
}
