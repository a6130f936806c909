package dedupe

import (
	"errors"
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// A pool is a file that refers to one copy of each distinct block. The kernel
// locks a file while it compares, so each worker has a pool of its own, whose
// blocks are those of a common one.
type pool struct {
	file   *os.File
	common *pool

	mu      sync.Mutex
	offsets map[fingerprint]int64
	end     int64
}

// A fingerprint is a block's first and last bytes. It is only a guess at equality.
type fingerprint [2][16]byte

func newPool(dir string, common *pool) (*pool, error) {
	file, err := os.CreateTemp(dir, "pool")
	return &pool{file: file, common: common, offsets: map[fingerprint]int64{}}, err
}

func (p *pool) close() { _ = p.file.Close() } // nothing reads it again

// share makes a block of a file use the pool's copy, and reports whether it does.
func (p *pool) share(file *os.File, offset int64) (bool, error) {
	// The kernel would do this too, but with both files locked.
	const flush = unix.SYNC_FILE_RANGE_WRITE_AND_WAIT
	if err := unix.SyncFileRange(int(file.Fd()), offset, BlockSize, flush); err != nil {
		return false, err
	}
	guess, err := load(file, offset)
	if err != nil {
		return false, err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	kept, known := p.offsets[guess]
	if !known {
		return p.adopt(guess, file, offset)
	}
	if _, err := load(p.file, kept); err != nil {
		return false, err
	}
	request := unix.FileDedupeRange{
		Src_offset: uint64(kept), Src_length: BlockSize,
		Info: []unix.FileDedupeRangeInfo{{Dest_fd: int64(file.Fd()), Dest_offset: uint64(offset)}},
	}
	if err := unix.IoctlFileDedupeRange(int(p.file.Fd()), &request); err != nil {
		return false, err
	}
	switch status := request.Info[0].Status; {
	case status < 0:
		return false, syscall.Errno(-status)
	case status == unix.FILE_DEDUPE_RANGE_DIFFERS:
		delete(p.offsets, guess) // one of the two was caught in mid-write
		return false, nil
	}
	return true, nil
}

// adopt adds a block to the pool.
func (p *pool) adopt(guess fingerprint, file *os.File, offset int64) (bool, error) {
	if p.common != nil {
		if shared, err := p.common.share(file, offset); !shared {
			return false, err
		}
	}
	clone := unix.FileCloneRange{Src_fd: int64(file.Fd()), Src_offset: uint64(offset), Src_length: BlockSize, Dest_offset: uint64(p.end)}
	if err := unix.IoctlFileCloneRange(int(p.file.Fd()), &clone); err != nil {
		return false, err
	}
	p.offsets[guess] = p.end
	p.end += BlockSize
	return true, nil
}

// load brings a block into memory, which the kernel's comparison would do a page
// at a time, and returns its fingerprint.
func load(file *os.File, offset int64) (guess fingerprint, err error) {
	errAdvice := unix.Fadvise(int(file.Fd()), offset, BlockSize, unix.FADV_WILLNEED)
	_, errFirst := file.ReadAt(guess[0][:], offset)
	_, errLast := file.ReadAt(guess[1][:], offset+BlockSize-int64(len(guess[1])))
	return guess, errors.Join(errAdvice, errFirst, errLast)
}
