package dedupe

import (
	"context"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

const (
	// linger is how long bytes stay in the page cache, which would otherwise hold
	// every copy. A node passes on what it has just written. If each such read had
	// to wait for the volume, it would hold a thread, and a thousand nodes would
	// take all that the machine allows.
	linger = 30 * time.Second
	// claimed is the free space that the volume reports. A node refuses a release
	// that its disk has no room for, and cannot know that it will take none.
	claimed = 1 << 50
)

// An inode is a file, a folder or a socket. Its methods answer the kernel.
type inode struct {
	fs.Inode

	mu                sync.Mutex
	mode, links       uint32
	modified, changed time.Time
	content           *content
}

// The library finds these methods by their types, and silently does without any that differ.
var _ interface {
	fs.NodeGetattrer
	fs.NodeSetattrer
	fs.NodeOpener
	fs.NodeReader
	fs.NodeWriter
	fs.NodeFsyncer
	fs.NodeStatfser
	fs.NodeCreater
	fs.NodeMkdirer
	fs.NodeMknoder
	fs.NodeLinker
	fs.NodeUnlinker
	fs.NodeRmdirer
	fs.NodeRenamer
} = (*inode)(nil)

func newInode(p *pool, mode uint32) *inode {
	now := time.Now()
	return &inode{mode: mode, links: 1, modified: now, changed: now, content: newContent(p)}
}

func (n *inode) describe(out *fuse.Attr) {
	n.mu.Lock()
	defer n.mu.Unlock()
	const sector = 512
	out.Ino, out.Mode, out.Nlink, out.Blksize = n.StableAttr().Ino, n.mode, n.links, blockSize
	out.Size, out.Blocks = uint64(n.content.size), uint64(n.content.stored*blockSize/sector)
	out.SetTimes(&n.modified, &n.modified, &n.changed)
}

func (n *inode) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	n.describe(&out.Attr)
	return fs.OK
}

func (n *inode) Setattr(_ context.Context, _ fs.FileHandle, in *fuse.SetAttrIn, out *fuse.AttrOut) syscall.Errno {
	n.mu.Lock()
	n.changed = time.Now()
	if mode, ok := in.GetMode(); ok {
		n.mode = n.mode&syscall.S_IFMT | mode
	}
	if size, ok := in.GetSize(); ok {
		n.content.resize(int64(size))
		n.modified = n.changed
	}
	if modified, ok := in.GetMTime(); ok {
		n.modified = modified
	}
	n.mu.Unlock()
	n.describe(&out.Attr)
	return fs.OK
}

func (*inode) Open(_ context.Context, flags uint32) (fs.FileHandle, uint32, syscall.Errno) {
	h := handleFor(flags)
	return h, uint32(h), fs.OK
}

// A handle is an open file, and says how the kernel is to treat it.
type handle uint32

const (
	direct handle = fuse.FOPEN_NOFLUSH | fuse.FOPEN_DIRECT_IO
	cached handle = fuse.FOPEN_NOFLUSH | fuse.FOPEN_KEEP_CACHE
)

// handleFor lets only writers use the page cache, so that whoever checks a file
// reads what is really stored.
func handleFor(openFlags uint32) handle {
	if openFlags&syscall.O_ACCMODE == syscall.O_RDONLY {
		return direct
	}
	return cached
}

// expire has the kernel drop a range from its cache after a while. That fails
// only if the file or the volume has gone.
func (n *inode) expire(offset int64, length int) {
	time.AfterFunc(linger, func() { _ = n.NotifyContent(offset, int64(length)) })
}

func (n *inode) Read(_ context.Context, h fs.FileHandle, p []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	if h == cached {
		n.expire(offset, len(p))
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	return fuse.ReadResultData(p[:n.content.readAt(p, offset)]), fs.OK
}

func (n *inode) Write(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (uint32, syscall.Errno) {
	n.mu.Lock()
	defer n.mu.Unlock()
	done := n.content.writeAt(p, offset)
	if done == 0 {
		return 0, syscall.ENOSPC
	}
	n.expire(offset, done)
	n.changed = time.Now()
	n.modified = n.changed
	return uint32(done), fs.OK
}

// Fsync has nothing to do. Its answer makes the kernel succeed without asking again.
func (*inode) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return syscall.ENOSYS }

func (*inode) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	const blocks = claimed / blockSize
	*out = fuse.StatfsOut{Bsize: blockSize, Frsize: blockSize, Blocks: blocks, Bfree: blocks, Bavail: blocks, NameLen: syscall.NAME_MAX}
	return fs.OK
}
