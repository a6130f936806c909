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
	// openFlags keep files out of the page cache, which would hold every copy.
	openFlags = fuse.FOPEN_DIRECT_IO | fuse.FOPEN_NOFLUSH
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

func (*inode) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, openFlags, fs.OK
}

func (n *inode) Read(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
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
