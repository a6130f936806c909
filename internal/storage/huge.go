package storage

import (
	"bytes"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// minFreeForHuge is the room that a store must have to spare to use huge pages. Up to 256 MiB of them count twice while they
// are being made, which must not cost a small store a file.
const minFreeForHuge = 1 << 30

// useHugePages has a new file on tmpfs put in huge pages as it is written.
func (f *File) useHugePages() { f.huge = f.store.hugePages(f.data, f.key.Size) }

func (s *Store) hugePages(file vfs.File, size int64) *vfs.HugePages {
	if Small(size) {
		return nil
	} else if free, _ := s.Free(); free < minFreeForHuge {
		return nil
	}
	return vfs.NewHugePages(file, size)
}

// hasBlank reports whether a piece without a claim ends in zeros, on tmpfs. In huge pages, nothing else shows that it was
// never written.
func (f *File) hasBlank(claims []Claim) bool {
	if len(claims) == 1 || !vfs.InMemory(f.data) {
		return false
	}
	var end, zeros [manifest.BlockLength]byte
	for piece, claim := range claims {
		if !claim.Hash.IsZero() {
			continue
		}
		n, _ := f.data.ReadAt(end[:], f.layout.Offset(piece)+f.layout.Length(piece)-manifest.BlockLength)
		if bytes.Equal(end[:n], zeros[:]) {
			return true
		}
	}
	return false
}
