package vfs

import "golang.org/x/sys/unix"

// View reads a file on tmpfs where it lies, with no copy. That pays only in huge pages; see journal/the-last-second.md.
// It is safe for concurrent use.
type View struct{ mapping }

// NewView returns a view that the caller must close. It is empty unless the file is large and on tmpfs.
func NewView(f File, size int64) *View {
	v := &View{}
	if size >= hugeRun && InMemory(f) {
		_ = v.open(f.(osFile).File, size, unix.PROT_READ, unix.MAP_PRIVATE)
	}
	return v
}

// Close empties the view.
func (v *View) Close() { v.close() }

// Read returns what test says of some bytes, which it must not keep. It returns false if the view lacks them, or the file
// has lost them.
func (v *View) Read(offset, length int64, test func([]byte) bool) bool {
	// Its readers go in order, so each sheds the pages that it has passed. They are too fast to wait for the resident set.
	if passed := (pageRange{offset / hugePage, (offset+length)/hugePage - 1}); passed.first <= passed.last {
		defer v.shed(passed)
	}
	return v.use(offset, length, test)
}
