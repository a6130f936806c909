package tensorfile

import (
	"errors"
	"io"
)

const (
	// readAhead is the least that is read of the file at a time.
	readAhead = 4 << 10
	// maxText bounds a header or a name that has to be understood.
	maxText = 64 << 10
	// maxReads bounds the time for one file. A tokenizer in a GGUF file takes about a million.
	maxReads = 1 << 24
)

var (
	errCut     = errors.New("the file ends early")
	errForeign = errors.New("the file is not understood")
)

// cursor reads a file in order. After its first error it gives only zeros, so a walk need look at err only to end its loops.
type cursor struct {
	file     io.ReaderAt
	at, size int64
	err      error

	reads int
	// buffer has the bytes from start on.
	buffer []byte
	start  int64
}

func (c *cursor) stop(why error) {
	if c.err == nil {
		c.err = why
	}
}

func (c *cursor) skip(length uint64) {
	if length > uint64(c.size-c.at) {
		c.stop(errCut)
	} else {
		c.at += int64(length)
	}
}

// read returns the next bytes, which last until the next call, or nil.
func (c *cursor) read(length int64) []byte {
	from := c.at
	if c.reads++; c.reads > maxReads {
		c.stop(errForeign)
	}
	if c.skip(uint64(length)); c.err != nil {
		return nil
	}
	if from < c.start || c.at > c.start+int64(len(c.buffer)) {
		c.buffer, c.start = make([]byte, min(max(length, readAhead), c.size-from)), from
		if n, err := c.file.ReadAt(c.buffer, from); n < len(c.buffer) {
			c.stop(err)
			return nil
		}
	}
	return c.buffer[from-c.start : c.at-c.start]
}

// text is read for a length that the file has given. It passes over a long text, and returns nil.
func (c *cursor) text(length uint64) []byte {
	if length > maxText {
		c.skip(length)
		return nil
	}
	return c.read(int64(length))
}

// little reads a little-endian number of up to eight bytes, and big a big-endian one.
func (c *cursor) little(length int64) (number uint64) {
	for i, b := range c.read(length) {
		number |= uint64(b) << (8 * i)
	}
	return number
}

func (c *cursor) big(length int64) (number uint64) {
	for _, b := range c.read(length) {
		number = number<<8 | uint64(b)
	}
	return number
}

func (c *cursor) varint() (number uint64) {
	for shift := 0; ; shift += 7 {
		b := c.little(1)
		if number |= b & 0x7f << shift; b < 0x80 {
			return number
		}
	}
}
