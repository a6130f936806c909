package vfs

import (
	"errors"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const searchOnly = os.O_RDONLY

// Reflink is not supported on this system.
func Reflink(_, _ *os.File) error { return errors.ErrUnsupported }

// LinkOpen is not supported on this system.
func LinkOpen(_, _ *os.File, _ string) error { return errors.ErrUnsupported }

// CreateUnnamed is not supported on this system.
func CreateUnnamed(*os.File, os.FileMode) (*os.File, error) { return nil, errors.ErrUnsupported }

// Sync makes some open files and folders durable.
func Sync(files ...*os.File) (err error) {
	for _, file := range files {
		err = errors.Join(err, file.Sync())
	}
	return err
}

// OnlyThisMachine reports false, since no filesystem here is known to be so.
func OnlyThisMachine(*os.File) bool { return false }

func openWithoutLinks(path string, flags int) (fd int, _ error) {
	return unix.Open(path, flags|unix.O_NOFOLLOW_ANY, 0)
}

func guard(*os.File) (intruded func() bool) { return nil }

func (osFile) Settle() (undisturbed bool) { return false }

func (osFile) HasWriter() bool { return false }

func (osFile) StartSync() {}

func (osFile) Evict() {}

func (osFile) EvictRange(_, _ int64) {}

func changeTime(stat *syscall.Stat_t) time.Time { return time.Unix(stat.Ctimespec.Unix()) }

// Cloned implements FS. Nothing here makes clones.
func (OS) Cloned(string) bool { return false }

func aclAdmitsNoGroup(*os.File) bool { return false }

func removeACL(*os.File) error { return nil }

func aclReaders(*os.File) []int { return nil }

func writeACL(*os.File, bool, []int) error { return errors.ErrUnsupported }

func setFolderACL(string, int) error { return errors.ErrUnsupported }

// Reserve does nothing here.
func Reserve(File, int64) {}

// TimesShowWrites reports false, since no filesystem here is known to move a file's times at every write.
func TimesShowWrites(*os.File) bool { return false }

// Boot names the time since the machine last started.
func Boot() (id string, known bool) {
	boot, err := syscall.Sysctl("kern.bootsessionuuid")
	return boot, err == nil
}

// sinceBoot is the clock that runs from the machine's start, also while it sleeps.
const sinceBoot = unix.CLOCK_MONOTONIC

func bootOffset() time.Duration { return 0 }

// NeedsBlocksToCreate reports whether a path's filesystem makes no file at all once it is full. Only Linux has one that is known to.
func NeedsBlocksToCreate(string) bool { return false }

// InMemory reports whether a file is on Linux's tmpfs.
func InMemory(File) bool { return false }

type bypass struct{}

func (*bypass) close() {}

func (f osFile) Direct() (_ ReadWriterAt, ok bool) { return f, false }

func (osFile) Allocate(int64) error { return errors.ErrUnsupported }

func (osFile) Holed() bool { return false }

// CacheRoom knows no limit here.
func CacheRoom() int64 { return unlimited }

// Collapse does nothing here.
func Collapse([]byte) {}

// HugePages is for Linux's tmpfs.
type HugePages struct{}

// NewHugePages returns nil here.
func NewHugePages(File, int64) *HugePages { return nil }

// Close does nothing here.
func (*HugePages) Close() {}

// InUse is false here.
func (*HugePages) InUse() bool { return false }

// Prepare does nothing here.
func (*HugePages) Prepare(int64) (grown bool) { return false }

// Write does nothing here.
func (*HugePages) Write([]byte, int64) bool { return false }

// Use does nothing here.
func (*HugePages) Use(_, _ int64, _ func([]byte) bool) bool { return false }

// View is for Linux's tmpfs.
type View struct{}

// NewView returns an empty view here.
func NewView(File, int64) *View { return &View{} }

// Close does nothing here.
func (*View) Close() {}

// Read is false here.
func (*View) Read(_, _ int64, _ func([]byte) bool) (ok bool) { return false }

func aclGrants(int, uint16, uint32, uint32, func(uint32) bool) (granted, has bool) {
	return false, false
}
