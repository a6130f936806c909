package vfs

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"strconv"
	"sync"

	"golang.org/x/sys/unix"
)

// sentry uses inotify to learn when a file that was open for writing is closed. Our own descriptor stays open, so each
// such event means that someone else had the file open. The process has only one sentry, because a user may have as few
// as 128 inotify instances.
type sentry struct {
	mu       sync.Mutex
	fd       int
	intruded map[int]bool // by watch; nil until the kernel has granted an instance
}

var theSentry sentry

// guard starts to watch a file. The result ends the watch, and reports whether
// another writer came and went. It is nil if the kernel will not watch the file.
func guard(f *os.File) (intruded func() bool) {
	s := &theSentry
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.intruded == nil {
		fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return nil
		}
		s.fd, s.intruded = fd, map[int]bool{}
	}
	watch, err := unix.InotifyAddWatch(s.fd, procPath(f), unix.IN_CLOSE_WRITE)
	if err != nil {
		return nil
	}
	s.intruded[watch] = false
	return sync.OnceValue(func() bool { return s.end(watch) })
}

func (s *sentry) end(watch int) (intruded bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, _ = unix.InotifyRmWatch(s.fd, uint32(watch))
	s.drain()
	intruded = s.intruded[watch]
	delete(s.intruded, watch)
	return intruded
}

// drain reads the pending events. Those of a file have no name, so all have one size.
func (s *sentry) drain() {
	var event [unix.SizeofInotifyEvent]byte
	for {
		if _, err := unix.Read(s.fd, event[:]); err != nil {
			return
		}
		watch, mask := int(int32(binary.NativeEndian.Uint32(event[:]))), binary.NativeEndian.Uint32(event[4:])
		if _, watched := s.intruded[watch]; watched && mask&unix.IN_CLOSE_WRITE != 0 {
			s.intruded[watch] = true
		}
		if mask&unix.IN_Q_OVERFLOW != 0 {
			for watch := range s.intruded {
				s.intruded[watch] = true
			}
		}
	}
}

// Settle asks the sentry about writers that have left, and the kernel about those that remain.
// A truncation by name is neither, but leaves a hole where the file grew back.
func (f osFile) Settle() (undisturbed bool) {
	reader, err := os.Open(procPath(f.File))
	intruded := f.intruded == nil || f.intruded()
	if err != nil {
		return false
	}
	defer reader.Close()
	if unix.Dup3(int(reader.Fd()), int(f.Fd()), unix.O_CLOEXEC) != nil {
		return false
	}
	return !f.HasWriter() && !intruded && !f.holed()
}

// HasWriter tries for a read lease, which the kernel refuses while there is a writer.
func (f osFile) HasWriter() bool {
	_, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK)
	return errors.Is(err, unix.EAGAIN)
}

func (f osFile) holed() bool {
	// On tmpfs a seek visits every page, and the count of blocks is exact.
	if InMemory(f) {
		info, err := f.Stat()
		return err != nil || info.Allocated < info.Size
	}
	end, errEnd := f.Seek(0, io.SeekEnd)
	hole, err := f.Seek(0, unix.SEEK_HOLE)
	return errEnd != nil || (end > 0 && (err != nil || hole < end))
}

// procPath leads to an open file's very inode, whatever has become of its name.
func procPath(f *os.File) string { return "/proc/self/fd/" + strconv.Itoa(int(f.Fd())) }
