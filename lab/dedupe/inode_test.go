package dedupe

import (
	"bytes"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// kernel makes the requests of a volume that the real one would, with no mount.
type kernel struct {
	*testing.T
	volume fuse.RawFileSystem
}

// noCache is a kernel's page cache with nothing in it.
type noCache struct{ fs.ServerCallbacks }

func (noCache) InodeNotify(uint64, int64, int64) fuse.Status { return fuse.OK }

var top = fuse.InHeader{NodeId: fuse.FUSE_ROOT_ID}

func newKernel(t *testing.T, size int64) kernel {
	root := newInode(newPool(size), syscall.S_IFDIR|0o755)
	return kernel{t, fs.NewNodeFS(root, &fs.Options{FirstAutomaticIno: 2, ServerCallbacks: noCache{}})}
}

func (k kernel) ok(status fuse.Status) {
	k.Helper()
	if !status.Ok() {
		k.Fatal(status)
	}
}

func (k kernel) create(folder fuse.InHeader, name string) fuse.InHeader {
	var out fuse.CreateOut
	k.ok(k.volume.Create(nil, &fuse.CreateIn{InHeader: folder, Flags: syscall.O_RDWR, Mode: 0o644}, name, &out))
	return fuse.InHeader{NodeId: out.NodeId}
}

func (k kernel) link(file, folder fuse.InHeader, name string) fuse.Status {
	return k.volume.Link(nil, &fuse.LinkIn{InHeader: folder, Oldnodeid: file.NodeId}, name, new(fuse.EntryOut))
}

func (k kernel) rename(from, to string) fuse.Status {
	return k.volume.Rename(nil, &fuse.RenameIn{InHeader: top, Newdir: top.NodeId}, from, to)
}

func (k kernel) write(file fuse.InHeader, data []byte) fuse.Status {
	_, status := k.volume.Write(nil, &fuse.WriteIn{InHeader: file}, data)
	return status
}

func (k kernel) read(file fuse.InHeader) []byte {
	buffer := make([]byte, maxRequest)
	result, status := k.volume.Read(nil, &fuse.ReadIn{InHeader: file}, buffer)
	k.ok(status)
	data, _ := result.Bytes(buffer)
	return data
}

func (k kernel) set(file fuse.InHeader, change fuse.SetAttrInCommon) fuse.Status {
	change.InHeader = file
	return k.volume.SetAttr(nil, &fuse.SetAttrIn{SetAttrInCommon: change}, new(fuse.AttrOut))
}

func (k kernel) stat(file fuse.InHeader) fuse.Attr {
	var out fuse.AttrOut
	k.ok(k.volume.GetAttr(nil, &fuse.GetAttrIn{InHeader: file}, &out))
	return out.Attr
}

func TestInodesShareTheirRoom(t *testing.T) {
	k, data := newKernel(t, maxRequest), randomBytes(t, maxRequest)
	for i := range 8 {
		file := k.create(top, fmt.Sprint(i))
		if k.ok(k.write(file, data)); !bytes.Equal(k.read(file), data) {
			t.Errorf("copy %d changed", i)
		}
	}
	if status := k.write(k.create(top, "other"), randomBytes(t, blockSize)); status != fuse.Status(syscall.ENOSPC) {
		t.Errorf("writing beyond the size: %v", status)
	}
}

func TestAnInodeNotesEveryChange(t *testing.T) {
	k := newKernel(t, 0)
	file := k.create(top, "file")
	for i, change := range []func() fuse.Status{
		func() fuse.Status { return k.write(file, []byte("text")) },
		func() fuse.Status { return k.set(file, fuse.SetAttrInCommon{Valid: fuse.FATTR_SIZE, Size: 2}) },
		func() fuse.Status { return k.set(file, fuse.SetAttrInCommon{Valid: fuse.FATTR_MODE, Mode: 0o444}) },
		func() fuse.Status { return k.link(file, top, "link") },
		func() fuse.Status { return k.rename("link", "moved") },
		func() fuse.Status { return k.volume.Unlink(nil, &top, "moved") },
	} {
		before := k.stat(file)
		time.Sleep(time.Millisecond) // for a coarse clock
		k.ok(change())
		if after := k.stat(file); after.ChangeTime().Equal(before.ChangeTime()) || after.Ino != before.Ino {
			t.Errorf("change %d: from %v to %v", i, &before, &after)
		}
	}
	if attr := k.stat(file); attr.Mode != syscall.S_IFREG|0o444 || string(k.read(file)) != "te" {
		t.Errorf("it ends as %v, with %q", &attr, k.read(file))
	}
}

func TestAnInodeCountsItsNamesAndOutlivesThem(t *testing.T) {
	k := newKernel(t, 0)
	var made fuse.EntryOut
	k.ok(k.volume.Mkdir(nil, &fuse.MkdirIn{InHeader: top, Mode: 0o755}, "folder", &made))
	folder, file := fuse.InHeader{NodeId: made.NodeId}, k.create(top, "a")
	k.ok(k.write(file, []byte("old")))
	k.ok(k.link(file, folder, "b"))
	k.create(top, "new")
	if k.ok(k.rename("new", "a")); k.stat(file).Nlink != 1 {
		t.Errorf("%d links", k.stat(file).Nlink)
	}
	if status := k.volume.Rmdir(nil, &top, "folder"); status != fuse.Status(syscall.ENOTEMPTY) {
		t.Errorf("removing a folder with a file in it: %v", status)
	}
	k.ok(k.volume.Unlink(nil, &folder, "b"))
	if k.ok(k.volume.Rmdir(nil, &top, "folder")); string(k.read(file)) != "old" {
		t.Errorf("read %q", k.read(file))
	}
}
