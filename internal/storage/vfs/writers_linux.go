package vfs

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// Writers tells whether a process of this machine can still write to a file, through a descriptor or a mapping.
// The zero value is ready. It looks at other processes at most once, so a later question needs a new value.
type Writers struct {
	// descriptors has the links in /proc of those that are open for writing, and mapped the inodes of writable shared mappings, by path.
	descriptors, mapped map[string][]string
}

// Has reports whether a file, which is open for reading only, has a writer. The kernel knows that for a local file, and tells its
// owner and root. For other files it finds only the processes that this user may inspect.
func (w *Writers) Has(file *os.File) bool {
	if countsWriters(file) {
		if refusal := tryReadLease(file); refusal == nil || errors.Is(refusal, unix.EAGAIN) {
			return refusal != nil
		}
	}
	if w.descriptors == nil {
		w.survey()
	}
	var own unix.Stat_t
	path, err := os.Readlink(procPath(file))
	if err != nil || unix.Fstat(int(file.Fd()), &own) != nil {
		return false
	}
	isOwn := func(link string) bool { // A process in a container may have another file under the same path.
		var other unix.Stat_t
		return unix.Stat(link, &other) == nil && other.Dev == own.Dev && other.Ino == own.Ino
	}
	return slices.ContainsFunc(w.descriptors[path], isOwn) || slices.Contains(w.mapped[path], strconv.FormatUint(own.Ino, 10))
}

// survey passes over the processes that have ended, or that belong to other users.
func (w *Writers) survey() {
	w.descriptors, w.mapped = map[string][]string{}, map[string][]string{}
	processes, _ := filepath.Glob("/proc/[0-9]*")
	for _, process := range processes {
		descriptors, _ := os.ReadDir(process + "/fd")
		for _, fd := range descriptors {
			if info, err := fd.Info(); err == nil && info.Mode()&0o200 != 0 {
				link := process + "/fd/" + fd.Name()
				path, _ := os.Readlink(link)
				w.descriptors[path] = append(w.descriptors[path], link)
			}
		}
		mappings, _ := os.ReadFile(process + "/maps")
		for line := range strings.Lines(string(mappings)) {
			// A line has addresses, permissions, offset, device, inode and path.
			if fields := strings.SplitN(line, " ", 6); len(fields) == 6 && strings.Contains(fields[1], "w") && strings.HasSuffix(fields[1], "s") {
				path := strings.TrimSpace(fields[5])
				w.mapped[path] = append(w.mapped[path], fields[4])
			}
		}
	}
}

// tryReadLease fails with EAGAIN if a local file has a writer. The lease is given back at once, because a writer would have to wait for it.
func tryReadLease(file *os.File) error {
	_, refusal := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // It fails only if there was no lease.
	return refusal
}
