package tensorfile

import (
	"errors"
	"strings"
)

// Some of the opcodes in Python's pickletools.
const (
	pickleProtocol   = 0x80
	pickleStop       = '.'
	pickleGlobal     = 'c'
	picklePersistent = 'Q'
	// These take no argument.
	pickleBare = "()01]}NQRabdelostu2\x81\x85\x86\x87\x88\x89\x8f\x90\x91\x92\x93\x94\x97\x98"
)

// These have the size of each opcode's number, and of the length before each opcode's bytes.
var (
	pickleNumbers = map[byte]int64{
		'K': 1, 'M': 2, 'J': 4, 'G': 8, 'q': 1, 'r': 4, 'h': 1, 'j': 4, pickleProtocol: 1, 0x82: 1, 0x83: 2, 0x84: 4, 0x95: 8,
	}
	pickleLengths = map[byte]int64{'U': 1, 'T': 4, 'C': 1, 'B': 4, 0x8e: 8, 0x96: 8, 0x8c: 1, 'X': 4, 0x8d: 8, 0x8a: 1, 0x8b: 4}
)

// torchMagic is the first pickle of what torch.save writes if it makes no zip archive.
const torchMagic = "\x6c\xfc\x9c\x46\xf9\x20\x6a\xa8\x50\x19"

// torchSizes has the size of a value in each class of storage.
var torchSizes = map[string]uint64{
	"Untyped": 1, "Byte": 1, "Char": 1, "Bool": 1, "QInt8": 1, "QUInt8": 1, "Short": 2, "Half": 2, "BFloat16": 2,
	"Int": 4, "QInt32": 4, "Float": 4, "Long": 8, "Double": 8, "ComplexFloat": 8, "ComplexDouble": 16,
}

// unpickler passes over pickles, and builds no object.
type unpickler struct {
	*cursor
	isTorch, isJoblib bool

	// Torch names a storage by its class, a key, a device and its length. Storages has the bytes of each, by its key.
	storages map[string]uint64
	// The rest is of the storage that is being named. Memo has the size of a value for the classes that the pickle refers back to.
	valueSize, length uint64
	key               string
	memo              map[uint64]uint64
}

// walkPickle passes over one pickle, or over the five of torch and the storages that follow them.
func walkPickle(c *cursor) {
	u := &unpickler{cursor: c, storages: map[string]uint64{}}
	u.walk()
	for i := 0; u.isTorch && i < 4; i++ {
		u.walk()
	}
	for _, size := range u.storages {
		c.skip(8 + size)
	}
	if u.isJoblib && errors.Is(c.err, errForeign) { // It puts its arrays between the opcodes.
		if c.err, c.at = nil, c.size-1; c.little(1) != pickleStop {
			c.stop(errCut)
		}
	}
}

func (u *unpickler) walk() {
	u.memo = map[uint64]uint64{}
	for last := byte(0); u.err == nil; {
		op := byte(u.little(1))
		switch {
		case op == pickleStop:
			return
		case op == pickleGlobal:
			u.noteText(u.line())
			u.valueSize, u.key = torchSizes[strings.TrimSuffix(u.line(), "Storage")], ""
		case op == picklePersistent && u.isTorch && u.valueSize > 0:
			u.storages[u.key], u.valueSize = u.length*u.valueSize, 0
		case pickleNumbers[op] > 0:
			u.noteNumber(op, last, u.little(pickleNumbers[op]))
		case op == 0x8a: // a long number
			u.noteLong(u.text(u.little(1)))
		case pickleLengths[op] > 0:
			u.noteText(string(u.text(u.little(pickleLengths[op]))))
		case strings.IndexByte(pickleBare, op) < 0:
			u.stop(errForeign)
		}
		last = op
	}
}

func (u *unpickler) line() string {
	var line []byte
	for b := u.little(1); b != '\n' && u.err == nil; b = u.little(1) {
		line = append(line, byte(b))
	}
	return string(line)
}

func (u *unpickler) noteText(text string) {
	if u.key == "" {
		u.key = text
	}
	if text == "joblib.numpy_pickle" {
		u.isJoblib = true
		u.stop(errForeign)
	}
}

func (u *unpickler) noteNumber(op, last byte, number uint64) {
	switch op {
	case 'K', 'M', 'J':
		u.length = number
	case 'q', 'r':
		if last == pickleGlobal && u.valueSize > 0 {
			u.memo[number] = u.valueSize
		}
	case 'h', 'j':
		if size := u.memo[number]; size > 0 {
			u.valueSize, u.key = size, ""
		}
	}
}

func (u *unpickler) noteLong(bytes []byte) {
	u.isTorch, u.length = u.isTorch || string(bytes) == torchMagic, 0
	for i, b := range bytes {
		u.length |= uint64(b) << (8 * i)
	}
}
