package dedupe

import (
	"context"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// The library keeps the names, and the kernel checks them and locks the folders
// before it calls. What is left is to make inodes and to count their links.

func (n *inode) Create(ctx context.Context, name string, flags, mode uint32, out *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	child, errno := n.Mknod(ctx, name, syscall.S_IFREG|mode, 0, out)
	h := handleFor(flags)
	return child, h, uint32(h), errno
}

func (n *inode) Mkdir(ctx context.Context, name string, mode uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	return n.Mknod(ctx, name, syscall.S_IFDIR|mode, 0, out)
}

func (n *inode) Mknod(ctx context.Context, _ string, mode, _ uint32, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	child := newInode(n.content.pool, mode)
	child.describe(&out.Attr)
	return n.NewPersistentInode(ctx, child, fs.StableAttr{Mode: mode}), fs.OK
}

func (*inode) Link(_ context.Context, target fs.InodeEmbedder, _ string, out *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	child := target.(*inode)
	child.addLinks(1)
	child.describe(&out.Attr)
	return &child.Inode, fs.OK
}

func (n *inode) Unlink(_ context.Context, name string) syscall.Errno {
	child := n.GetChild(name)
	switch {
	case child == nil:
		return syscall.ENOENT
	case len(child.Children()) > 0:
		return syscall.ENOTEMPTY
	case child.Operations().(*inode).addLinks(-1) == 0:
		child.ForgetPersistent() // it lasts while it is open
	}
	return fs.OK
}

func (n *inode) Rmdir(ctx context.Context, name string) syscall.Errno { return n.Unlink(ctx, name) }

func (n *inode) Rename(ctx context.Context, name string, to fs.InodeEmbedder, newName string, flags uint32) syscall.Errno {
	if flags != 0 {
		return syscall.EINVAL
	}
	if errno := to.(*inode).Unlink(ctx, newName); errno == syscall.ENOTEMPTY {
		return errno
	}
	n.GetChild(name).Operations().(*inode).addLinks(0) // a rename is a change too
	return fs.OK
}

// addLinks returns the new count.
func (n *inode) addLinks(more int) uint32 {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links, n.changed = uint32(int(n.links)+more), time.Now()
	return n.links
}
