package dedupe

import "sync"

var (
	hole   block // never written
	spares = sync.Pool{New: func() any { return new(block) }}
)

// content is the bytes of one file. Those beyond its size are zero.
type content struct {
	pool *pool
	size int64
	// blocks has one entry for each block of the size, and nil for a hole.
	blocks []*block
	// own marks the blocks that are the file's alone, and may be written in place.
	own map[int64]bool
	// stored counts the blocks that are not holes.
	stored int64
}

func newContent(p *pool) *content { return &content{pool: p, own: map[int64]bool{}} }

// readAt fills p as far as the file goes, and returns how far that is.
func (c *content) readAt(p []byte, offset int64) int {
	p = p[:max(0, min(int64(len(p)), c.size-offset))]
	for done := 0; done < len(p); {
		at := offset + int64(done)
		done += copy(p[done:], c.block(at / blockSize)[at%blockSize:])
	}
	return len(p)
}

func (c *content) block(index int64) *block {
	if b := c.blocks[index]; b != nil {
		return b
	}
	return &hole
}

// writeAt returns how much of p it wrote, which is less than all only if the
// pool is full. Writers go forwards, so a write that reaches the end of a block
// is taken to have finished it. If it has not, only room is lost.
func (c *content) writeAt(p []byte, offset int64) (done int) {
	before := c.size
	c.resize(max(before, offset+int64(len(p))))
	for done < len(p) {
		at := offset + int64(done)
		part := p[done:min(len(p), done+int(blockSize-at%blockSize))]
		if !c.writeBlock(at/blockSize, int(at%blockSize), part) {
			if done == 0 {
				at = before
			}
			c.resize(max(before, at))
			break
		}
		done += len(part)
	}
	return done
}

// writeBlock writes within one block, or reports false and changes nothing.
func (c *content) writeBlock(index int64, start int, part []byte) bool {
	if start+len(part) < blockSize {
		copy(c.private(index)[start:], part)
		return true
	}
	whole := part
	if start > 0 {
		joined := spares.Get().(*block)
		defer spares.Put(joined)
		copy(joined[:start], c.block(index)[:])
		copy(joined[start:], part)
		whole = joined[:]
	}
	shared := c.pool.share((*block)(whole))
	if shared != nil {
		c.set(index, shared)
	}
	return shared != nil
}

// private returns a block to write in, by copying it first if it is shared.
func (c *content) private(index int64) *block {
	if !c.own[index] {
		b := spares.Get().(*block)
		*b = *c.block(index)
		c.set(index, b)
		c.own[index] = true
	}
	return c.blocks[index]
}

// set replaces a block with one that is not the file's own, or with a hole.
func (c *content) set(index int64, b *block) {
	if c.own[index] {
		spares.Put(c.blocks[index])
		delete(c.own, index)
	}
	if c.blocks[index] != nil {
		c.stored--
	}
	if c.blocks[index] = b; b != nil {
		c.stored++
	}
}

// resize cuts the file short, or extends it with a hole.
func (c *content) resize(size int64) {
	count := (size + blockSize - 1) / blockSize
	for index := count; index < int64(len(c.blocks)); index++ {
		c.set(index, nil)
	}
	kept := min(count, int64(len(c.blocks)))
	c.blocks = append(c.blocks[:kept], make([]*block, count-kept)...)
	if size < c.size && size%blockSize > 0 && c.blocks[count-1] != nil {
		clear(c.private(count - 1)[size%blockSize:])
	}
	c.size = size
}
