package coding_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// counted is a file that counts the bytes read from it.
type counted struct {
	io.ReaderAt
	read atomic.Int64
}

func (c *counted) ReadAt(p []byte, offset int64) (int, error) {
	c.read.Add(int64(len(p)))
	return c.ReaderAt.ReadAt(p, offset)
}

func TestManyLinksReadAHeaderOnce(t *testing.T) {
	header := []byte("{")
	for i := range 100_000 {
		header = fmt.Appendf(header, `"%d":{},`, i)
	}
	header[len(header)-1] = '}'
	file := append(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), header...)
	holder, key, disk := newMachine(t, make([]byte, 2<<20)), keyOf(file), &counted{ReaderAt: bytes.NewReader(file)}
	var links sync.WaitGroup
	for range 8 {
		links.Go(func() {
			encoder := holder.NewEncoder(&wire.Coding{Bases: holder.Offer([16]byte{})}, true)
			encoder.Append(nil, frameOf(key, 0, file[:1024]), disk, file[:1024], codec.Thorough)
		})
	}
	links.Wait()
	if times := disk.read.Load() / int64(len(header)); times != 1 {
		t.Errorf("the header was read %d times", times)
	}
}

func TestTwoBasesOfOneNameAreOfferedAsOne(t *testing.T) {
	m := newMachine(t, make([]byte, 1<<20), make([]byte, 2<<20))
	copy(m.records[0].Key.Digest[:8], m.records[1].Key.Digest[:8])
	if m.Distrust(m.Offer([16]byte{})[0]); len(m.Offer([16]byte{})) > 0 {
		t.Error("a name that has failed is still offered")
	}
}
