//go:build !purego

package gmac

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

// element is a block with its bytes reversed, low word first. GHASH on blocks is POLYVAL on these; see RFC 8452, appendix A.
type element [2]uint64

func (e element) put(block []byte) {
	binary.BigEndian.PutUint64(block, e[1])
	binary.BigEndian.PutUint64(block[8:], e[0])
}

const groupBlocks = groupSize / Size

// powers are those of the hash key, the highest first, and then the XOR of each one's two words.
type powers struct{ whole, folded [groupBlocks]element }

func (p *powers) set(i int, e element) { p.whole[i], p.folded[i] = e, element{e[0] ^ e[1]} }

// times multiplies by the hash key, as the last block of a group is.
func (p *powers) times(e element) (product element) {
	var group [groupSize]byte
	e.put(group[groupSize-Size:])
	ghash256(&product, p, &group[0], 1)
	return product
}

type wideKey struct {
	block  cipher.Block
	avx512 bool
	powers powers
}

func newWideKey(block cipher.Block) *wideKey {
	if !cpu.X86.HasAVX2 || !hasVPCLMULQDQ() {
		return nil
	}
	var h [Size]byte
	block.Encrypt(h[:], h[:])
	high, low := binary.BigEndian.Uint64(h[:]), binary.BigEndian.Uint64(h[8:])
	carry := high >> 63
	k := &wideKey{block: block, avx512: cpu.X86.HasAVX512BW}
	k.powers.set(groupBlocks-1, element{low<<1 | carry, (high<<1 | low>>63) ^ (-carry & (0xc2 << 56))}) // h times x
	for i := groupBlocks - 2; i >= 0; i-- {
		k.powers.set(i, k.powers.times(k.powers.whole[i+1]))
	}
	return k
}

func (k *wideKey) sum(nonce [NonceSize]byte, data []byte) (tag [Size]byte) {
	var hash element
	if k.avx512 {
		ghash512(&hash, &k.powers, &data[0], len(data)/groupSize)
	} else {
		ghash256(&hash, &k.powers, &data[0], len(data)/groupSize)
	}
	hash[1] ^= 8 * uint64(len(data))
	k.powers.times(hash).put(tag[:])
	pad := [Size]byte{Size - 1: 1}
	copy(pad[:], nonce[:])
	k.block.Encrypt(pad[:], pad[:])
	subtle.XORBytes(tag[:], tag[:], pad[:])
	return tag
}

// hasVPCLMULQDQ exists because package cpu reports that feature only together with AVX-512.
func hasVPCLMULQDQ() bool

// ghash256 advances a hash over at least one group.
//
//go:noescape
func ghash256(hash *element, p *powers, data *byte, groups int)

// ghash512 is ghash256 with AVX-512.
//
//go:noescape
func ghash512(hash *element, p *powers, data *byte, groups int)
