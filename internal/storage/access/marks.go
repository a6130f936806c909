package access

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// marks is a folder of empty files, which says again what the log says, so that neither can be lost, damaged or put back
// to an earlier state unnoticed. All its facts are in the names, so they can be changed on a full disk:
//
//	KEY.public          the file was not known as private when it was first stored, nor has been since
//	KEY.OWNER[.OWNER]   these keep it private
//	KEY.OWNER[...].N    likewise, and it has N owners in all, of which the log has the rest
//	PACK.packed         KEY.public for the files of a pack; see packs.go
//	serial.N            the log is out of date unless it has reached serial N
//
// A missing mark opens nothing, but may cost a download, so that of a large file is synced. Only
// a mark that says too little is a danger.
type marks struct {
	fs  vfs.FS
	dir string
}

const (
	publicMark = "public"
	serialMark = "serial"
	// maxNamed is how many owners fit in a name.
	maxNamed = 3
)

func markName(key source.Key, owners []Owner) string {
	name := key.String()
	for _, owner := range owners[:min(len(owners), maxNamed)] {
		name += fmt.Sprintf(".%x", owner)
	}
	if len(owners) > maxNamed {
		name += fmt.Sprint(".", len(owners))
	}
	if len(owners) == 0 {
		name += "." + publicMark
	}
	return name
}

func serialName(serial uint64) string { return fmt.Sprint(serialMark, ".", serial) }

// parseMark is the inverse of markName. Count is how many owners the file has, named or not.
func parseMark(name string) (key source.Key, named []Owner, count int, ok bool) {
	parts := strings.Split(name, ".")
	key, err := source.ParseKey(parts[0])
	for _, part := range parts[1:] {
		if owner, ok := parseHex(part); ok {
			named = append(named, owner)
		} else if n, err := strconv.ParseUint(part, 10, 8); err == nil {
			count = int(n)
		}
	}
	count = max(count, len(named))
	return key, named, count, err == nil && name == markName(key, slices.Concat(named, make([]Owner, count-len(named))))
}

func parseSerial(name string) (serial uint64, ok bool) {
	number, ok := strings.CutPrefix(name, serialMark+".")
	serial, err := strconv.ParseUint(number, 10, 64)
	return serial, ok && err == nil
}

func (m marks) list() ([]string, error) {
	names, err := m.fs.List(m.dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

func (m marks) create(name string) error {
	open := func() (vfs.File, error) { return m.fs.Open(filepath.Join(m.dir, name), vfs.Update) }
	f, err := open()
	if errors.Is(err, fs.ErrNotExist) && m.fs.Mkdir(m.dir, 0o700) == nil {
		f, err = open()
	}
	if err != nil {
		return err
	}
	return f.Close()
}

// createLike is create, but makes the mark another name of one that exists, if it can. That costs half as much as a new inode.
func (m marks) createLike(other, name string) error {
	if other != "" && m.fs.Link(filepath.Join(m.dir, other), filepath.Join(m.dir, name)) == nil {
		return nil
	}
	return m.create(name)
}

func (m marks) remove(name string) error {
	if err := m.fs.Remove(filepath.Join(m.dir, name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// replace renames a mark, or failing that removes it. It reports whether there was one, and fails only if it may still
// be there.
func (m marks) replace(old, name string) (found bool, err error) {
	if _, err := m.fs.Stat(filepath.Join(m.dir, old)); errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	if m.fs.Rename(filepath.Join(m.dir, old), filepath.Join(m.dir, name)) != nil {
		err = m.remove(old)
	}
	return true, err
}

func (m marks) sync() error { return m.fs.SyncDir(m.dir) }
