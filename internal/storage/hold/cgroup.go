package hold

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
)

// A scheduler or a container runtime gives each job a control group, and kills the job by emptying that. Any user may read whether
// a group has processes. Its path differs between namespaces, but the number of its inode does not. Only version 2 is used.

// cgroupMounts are where version 2 is mounted: by itself, or beside version 1.
var cgroupMounts = []string{"/sys/fs/cgroup", "/sys/fs/cgroup/unified"}

// cgroupMount is empty if this process has none.
func cgroupMount() string {
	for _, dir := range cgroupMounts {
		if _, err := os.Stat(filepath.Join(dir, "cgroup.controllers")); err == nil {
			return dir
		}
	}
	return ""
}

// ownCgroup returns the inode number of this process's control group, or 0 if it cannot see that.
func ownCgroup() uint64 {
	mount := cgroupMount()
	groups, _ := os.ReadFile("/proc/self/cgroup")
	_, path, found := strings.Cut("\n"+string(groups), "\n0::")
	if path, _, _ = strings.Cut(path, "\n"); !found || mount == "" {
		return 0
	}
	// In a container, the mount may begin at another group than the path does.
	for _, dir := range []string{filepath.Join(mount, path), mount} {
		members, _ := os.ReadFile(filepath.Join(dir, "cgroup.procs"))
		if slices.Contains(strings.Fields(string(members)), strconv.Itoa(os.Getpid())) {
			return inodeOf(dir)
		}
	}
	return 0
}

// inodeOf returns 0 if the path cannot be described.
func inodeOf(path string) uint64 {
	info, err := os.Lstat(path)
	if err != nil {
		return 0
	}
	return info.Sys().(*syscall.Stat_t).Ino
}

// cgroupPaths spares a search for a group that has been found before, and had processes then.
var cgroupPaths sync.Map // inode number to path

// cgroupHasEnded reports whether a control group is seen to have no process: it is empty, or has been removed, as only an empty one can be.
func cgroupHasEnded(inode uint64) bool {
	mount := cgroupMount()
	if inode == 0 || mount == "" {
		return false
	}
	known, _ := cgroupPaths.LoadAndDelete(inode)
	dir, _ := known.(string)
	if inodeOf(dir) != inode {
		var searchedAll bool
		if dir, searchedAll = findCgroup(mount, inode); dir == "" {
			return searchedAll
		}
	}
	events, _ := os.ReadFile(filepath.Join(dir, "cgroup.events"))
	if slices.Contains(strings.Split(string(events), "\n"), "populated 0") {
		return true
	}
	cgroupPaths.Store(inode, dir)
	return false
}

// findCgroup returns the folder of a group, or nothing. SearchedAll reports that no group of the machine was hidden from the search.
func findCgroup(mount string, inode uint64) (dir string, searchedAll bool) {
	_, err := os.Stat(filepath.Join(mount, "cgroup.events"))
	searchedAll = errors.Is(err, fs.ErrNotExist) // Only the machine's root group lacks that.
	_ = filepath.WalkDir(mount, func(path string, e fs.DirEntry, err error) error {
		switch {
		case err != nil:
			searchedAll = false
		case e.IsDir():
			found := inodeOf(path)
			if found == inode {
				dir = path
				return fs.SkipAll
			}
			searchedAll = searchedAll && found != 0
		}
		return nil
	})
	return dir, searchedAll
}
