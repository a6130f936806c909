package transport

import (
	"bufio"
	"cmp"
	"crypto/tls"
	"net"
	"sync"
)

const (
	// recordLength is the most that one TLS record carries.
	recordLength = 16 << 10
	// batchLength holds four records and their overhead.
	batchLength = 4*recordLength + 1<<10
)

var batches = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, batchLength) }}

// batched is a TLS connection that writes several records at a time. crypto/tls alone makes a system call for each
// record, and wakes the peer as often.
type batched struct {
	*tls.Conn
	below *batcher
}

func (b batched) Write(p []byte) (int, error) {
	if len(p) <= recordLength {
		return b.Conn.Write(p)
	}
	b.below.gather()
	n, err := b.Conn.Write(p)
	return n, cmp.Or(err, b.below.flush())
}

// batcher is the socket under a batched connection. It has a buffer only from
// gather to flush.
type batcher struct {
	net.Conn

	mu    sync.Mutex // guards batch; TLS writes its alerts from the goroutine that reads
	batch *bufio.Writer
}

func (b *batcher) gather() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.batch = batches.Get().(*bufio.Writer)
	b.batch.Reset(b.Conn)
}

func (b *batcher) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.batch == nil {
		return b.Conn.Write(p)
	}
	return b.batch.Write(p)
}

func (b *batcher) flush() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	err := b.batch.Flush()
	batches.Put(b.batch)
	b.batch = nil
	return err
}
