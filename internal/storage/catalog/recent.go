package catalog

import (
	"hash/maphash"
	"io"
	"math"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

const (
	// minRecent is the length of a record's file from which decoding it takes milliseconds.
	minRecent  = 256 << 10
	recentLife = 30 * time.Second
)

// recent has the long record that was written or decoded last, for a while. One pull reads its record half a dozen times, and each takes a second
// for 100,000 files. It is safe for concurrent use.
type recent struct{ last atomic.Pointer[decoded] }

// decoded is a record, and the checksum of its file. It never changes.
type decoded struct {
	path     string
	record   record
	checksum uint64
}

var recentSeed = maphash.MakeSeed()

// put takes a record, and the parts of its file.
func (r *recent) put(path string, found record, parts ...[]byte) {
	var sum maphash.Hash
	sum.SetSeed(recentSeed)
	var length int
	for _, part := range parts {
		n, _ := sum.Write(part)
		length += n
	}
	if length < minRecent {
		return
	}
	checksum := sum.Sum64()
	r.last.Store(&decoded{path, found, checksum})
	time.AfterFunc(recentLife, func() {
		if last := r.last.Load(); last != nil && last.checksum == checksum {
			r.last.CompareAndSwap(last, nil)
		}
	})
}

// get returns the record at a path, if its file still has the bytes that were decoded.
func (r *recent) get(fsys vfs.FS, path string) (record, bool) {
	last := r.last.Load()
	if last == nil || last.path != path {
		return record{}, false
	}
	file, err := fsys.Open(path, vfs.Read)
	if err != nil {
		return record{}, false
	}
	defer file.Close()
	var sum maphash.Hash
	sum.SetSeed(recentSeed)
	_, err = io.Copy(&sum, io.NewSectionReader(file, 0, math.MaxInt64))
	return last.record, err == nil && sum.Sum64() == last.checksum
}
