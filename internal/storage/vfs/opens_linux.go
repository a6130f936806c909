package vfs

import (
	"encoding/binary"
	"errors"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// OpenWatch learns from inotify whether anybody opens some files. Nobody can map a file without that, so it rules out the
// writes that move no time. The zero value is ready, and safe for concurrent use.
type OpenWatch struct {
	mu    sync.Mutex
	fd    int
	names map[int]string // by watch; nil until the kernel has granted an instance
}

// Add starts to watch an open file, under a name of the caller's choice. It does nothing if the kernel will not, or if the
// filesystem is not one that only this machine can open.
func (w *OpenWatch) Add(name string, file *os.File) {
	var fs unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &fs) != nil || fs.Type != unix.TMPFS_MAGIC && fs.Type != unix.OVERLAYFS_SUPER_MAGIC {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.names == nil {
		fd, err := unix.InotifyInit1(unix.IN_CLOEXEC | unix.IN_NONBLOCK)
		if err != nil {
			return
		}
		w.fd, w.names = fd, map[int]string{}
	}
	if watch, err := unix.InotifyAddWatch(w.fd, procPath(file), unix.IN_OPEN|unix.IN_ONESHOT); err == nil {
		w.names[watch] = name
	}
}

// End returns, for each name that was watched, whether its file may have been opened. The watch is then as new.
func (w *OpenWatch) End() (opened map[string]bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.names == nil {
		return nil
	}
	const overflow = -1 // the watch of the event that says that others were lost
	events := map[int]bool{}
	var event [unix.SizeofInotifyEvent]byte // Those of a file have no name, so all have this size.
	_, err := unix.Read(w.fd, event[:])
	for ; err == nil; _, err = unix.Read(w.fd, event[:]) {
		events[int(int32(binary.NativeEndian.Uint32(event[:])))] = true
	}
	opened = map[string]bool{}
	for watch, name := range w.names {
		opened[name] = opened[name] || events[watch] || events[overflow] || !errors.Is(err, unix.EAGAIN)
	}
	_ = unix.Close(w.fd)
	w.names = nil
	return opened
}
