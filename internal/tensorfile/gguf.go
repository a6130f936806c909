package tensorfile

// The kinds of a GGUF value that have no fixed size.
const (
	ggufText  = 8
	ggufArray = 9
)

// ggufSizes has the size of each other kind.
var ggufSizes = map[uint64]uint64{0: 1, 1: 1, 2: 2, 3: 2, 4: 4, 5: 4, 6: 4, 7: 1, 10: 8, 11: 8, 12: 8}

// ggmlBlocks says, for each type of tensor, how many values take how many bytes.
var ggmlBlocks = map[uint64]struct{ values, bytes uint64 }{
	0: {1, 4}, 1: {1, 2}, 2: {32, 18}, 3: {32, 20}, 6: {32, 22}, 7: {32, 24}, 8: {32, 34}, 10: {256, 84}, 11: {256, 110}, 12: {256, 144},
	13: {256, 176}, 14: {256, 210}, 15: {256, 292}, 16: {256, 66}, 17: {256, 74}, 18: {256, 98}, 19: {256, 50}, 20: {32, 18}, 21: {256, 110},
	22: {256, 82}, 23: {256, 136}, 24: {1, 1}, 25: {1, 2}, 26: {1, 4}, 27: {1, 8}, 28: {1, 8}, 29: {256, 56}, 30: {1, 2}, 34: {256, 54},
	35: {256, 66}, 39: {32, 17},
}

// walkGGUF reads the header, and passes over the tensors that it lists. Of one with an unknown type, only the first byte is required.
func walkGGUF(c *cursor) {
	c.skip(4)
	if version := c.little(4); version != 2 && version != 3 {
		c.stop(errForeign)
	}
	tensors, values, alignment := c.little(8), c.little(8), uint64(32)
	for ; values > 0 && c.err == nil; values-- {
		isAlignment := string(c.text(c.little(8))) == "general.alignment"
		if kind := c.little(4); isAlignment && ggufSizes[kind] == 4 {
			alignment = max(c.little(4), 1)
		} else {
			skipGGUFValue(c, kind)
		}
	}
	var end uint64
	for ; tensors > 0 && c.err == nil; tensors-- {
		c.skip(c.little(8))
		count := uint64(1)
		for dimensions := c.little(4); dimensions > 0 && c.err == nil; dimensions-- {
			count *= c.little(8)
		}
		size := min(count, 1)
		if block, known := ggmlBlocks[c.little(4)]; known {
			size = count / block.values * block.bytes
		}
		end = max(end, c.little(8)+size)
	}
	if end > 0 {
		c.skip((alignment - uint64(c.at)%alignment) % alignment)
		c.skip(end)
	}
}

func skipGGUFValue(c *cursor, kind uint64) {
	count := uint64(1)
	if kind == ggufArray {
		kind, count = c.little(4), c.little(8)
	}
	if size := ggufSizes[kind]; size > 0 {
		c.skip(count * size)
		return
	} else if kind != ggufText { // llama.cpp reads no arrays of arrays either.
		c.stop(errForeign)
	}
	for ; count > 0 && c.err == nil; count-- {
		c.skip(c.little(8))
	}
}
