package vfs

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// directFile reads and writes past the page cache, whenever the buffer and the offset suit that.
type directFile struct {
	osFile
	direct *os.File // nil after Settle
}

// bypassCache returns f with a second descriptor for direct I/O, or f itself if its filesystem has none to speak of.
func bypassCache(f osFile, flag int) File {
	var stat unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat)
	if err != nil || stat.Dio_offset_align == 0 || max(stat.Dio_offset_align, stat.Dio_mem_align) > DirectAlignment {
		return f
	}
	direct, err := os.OpenFile(procPath(f.File), flag&^os.O_CREATE|unix.O_DIRECT, 0)
	if err != nil {
		return f
	}
	// Reading ahead could cache the old bytes of a range that is being written directly.
	_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM)
	return &directFile{f, direct}
}

func (f *directFile) suits(p []byte, offset int64) bool {
	address := uintptr(unsafe.Pointer(unsafe.SliceData(p)))
	return f.direct != nil && (int64(address)|int64(len(p))|offset)%DirectAlignment == 0
}

func (f *directFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.suits(p, offset) {
		return f.direct.ReadAt(p, offset)
	}
	return f.osFile.ReadAt(p, offset)
}

func (f *directFile) WriteAt(p []byte, offset int64) (int, error) {
	if f.suits(p, offset) {
		return f.direct.WriteAt(p, offset)
	}
	return f.osFile.WriteAt(p, offset)
}

func (f *directFile) IsDirect() bool { return f.direct != nil }

// closeDirect ends the guard first, which would take the second descriptor for another writer.
func (f *directFile) closeDirect() (err error) {
	if f.intruded != nil {
		f.intruded()
	}
	if f.direct != nil {
		err, f.direct = f.direct.Close(), nil
	}
	return err
}

func (f *directFile) Settle() (undisturbed bool) {
	err := f.closeDirect()
	return f.osFile.Settle() && err == nil
}

func (f *directFile) Close() error { return errors.Join(f.closeDirect(), f.osFile.Close()) }
