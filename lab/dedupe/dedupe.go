// Package dedupe is a filesystem in memory that keeps one copy of each distinct
// block, so that a thousand copies of a file take the room of one.
//
// A block is shared within the write that finishes it, so there is no backlog:
// however fast programs write, they can only be slowed. It is shared only with
// a block that equals it byte for byte, so each file reads as it was written.
package dedupe

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

// maxRequest is the longest read or write that the kernel passes on in one piece.
const maxRequest = 256 << 10

// Available returns why this machine can mount no volume, or nil.
func Available() error {
	if os.Geteuid() != 0 {
		return errors.New("mounting a volume needs root")
	}
	device, err := os.OpenFile("/dev/fuse", os.O_RDWR, 0)
	if err != nil {
		return fmt.Errorf("mounting a volume needs FUSE: %w", err)
	}
	return device.Close()
}

// Mount serves an empty volume at dir until it is unmounted, and needs root.
// Writes fail with ENOSPC once size bytes of distinct blocks have been written,
// whether or not they have been deleted since.
//
// The caller should not use the volume itself: killed in the middle of a call,
// it would wait for its own answer for ever.
func Mount(dir string, size int64) (*fuse.Server, error) {
	// Every change passes through the kernel, so what it remembers stays true.
	remember := new(time.Hour)
	server, err := fs.Mount(dir, newInode(newPool(size), syscall.S_IFDIR|0o755), &fs.Options{
		MountOptions: fuse.MountOptions{
			Name: "kettle-lab", DirectMountStrict: true, MaxWrite: maxRequest, DisableXAttrs: true,
			ExplicitDataCacheControl: true, SyncRead: true,
		},
		EntryTimeout: remember, AttrTimeout: remember, NegativeTimeout: remember,
		FirstAutomaticIno: 2, NullPermissions: true,
	})
	if err != nil {
		return nil, fmt.Errorf("deduplicating storage needs root and /dev/fuse: %w", err)
	}
	return server, nil
}
