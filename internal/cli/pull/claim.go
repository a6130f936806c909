package pull

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file lets pulls that share a folder, from one machine or from many, agree on which of them copies a file.
//
// A claim is a small file beside the one to be copied, created exclusively, that its owner keeps writing to. That
// works on network filesystems, where locks may be missing or reach only one machine. If the writing stops, the
// other pulls race to create the next claim in a numbered series, so one of them takes over.
//
// Claims only save work. Each pull writes a draft of its own and renames it, so two owners cannot spoil a file.

const (
	claimHeartbeat = time.Second
	// claimPatience is how long a claim may stay unchanged. NFS clients cache attributes for 3 seconds at first.
	claimPatience = 15 * time.Second
	// A waiting pull looks at the claim soon, and then less often, since 600 machines may be waiting.
	firstClaimPause = 10 * time.Millisecond
	lastClaimPause  = time.Second
)

// claim is a pull's turn to copy a file.
type claim struct {
	dir    parent
	name   string
	number int
	// file is nil if the folder would not take a claim.
	file     *os.File
	stop     chan struct{}
	touching sync.WaitGroup
}

// claimPrefix starts the names of a file's claims, and of the drafts that their owners write.
func claimPrefix(name string) string { return ".kettle-" + shortHash([]byte(name)) }

func claimName(name string, number int) string {
	return fmt.Sprintf("%s.%d", claimPrefix(name), number)
}

func (f parent) exists(name string) bool {
	_, err := f.root.Lstat(name)
	return err == nil
}

func (f parent) isClaimed(name string) bool { return f.exists(claimName(name, 0)) }

// claim returns the turn to copy a file. If another pull has that, it waits until the other is done, and returns nil.
func (f parent) claim(ctx context.Context, name string, waiting func()) (*claim, error) {
	for number := 0; ; number++ {
		file, err := f.root.OpenFile(claimName(name, number), os.O_WRONLY|os.O_CREATE|os.O_EXCL, ordinaryMode)
		if !errors.Is(err, fs.ErrExist) {
			c := &claim{dir: f, name: name, number: number, file: file, stop: make(chan struct{})}
			if err == nil {
				c.begin()
			}
			return c, nil
		}
		if abandoned, err := f.watchClaim(ctx, name, number, waiting); !abandoned {
			return nil, err
		}
	}
}

// locksAreShared reports whether every pull into the folder sees the locks of the others.
func (f parent) locksAreShared() bool {
	kind := vfs.FilesystemType(f.path)
	return kind != "" && !vfs.IsNetwork(kind) && !strings.HasPrefix(kind, "fuse")
}

// watchClaim waits until a claim is released or abandoned.
func (f parent) watchClaim(ctx context.Context, name string, number int, waiting func()) (abandoned bool, err error) {
	locksAreShared := f.locksAreShared()
	var last fs.FileInfo
	var changed time.Time
	for pause := firstClaimPause; ; pause = min(2*pause, lastClaimPause) {
		info, unlocked := f.inspectClaim(claimName(name, number))
		if info == nil {
			return false, nil
		}
		if last == nil || !sameVersion(info, last) {
			last = info
			changed = time.Now()
		}
		if unlocked && locksAreShared || time.Since(changed) > claimPatience || f.exists(claimName(name, number+1)) {
			return true, nil
		}
		if pause == lastClaimPause && waiting != nil {
			waiting()
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(pause):
		}
	}
}

// inspectClaim describes a claim, or returns nil if it is gone. Unlocked is set if its owner has lost its lock on it,
// which shows at once that the owner was killed.
func (f parent) inspectClaim(claim string) (info fs.FileInfo, unlocked bool) {
	file, info, err := f.openRegular(claim)
	if err != nil {
		info, _ = f.root.Lstat(claim) // It may be another user's, and closed to us.
		return info, false
	}
	defer func() { _ = file.Close() }()
	// An owner locks its claim before it writes to it, and removes it before it unlocks it.
	unlocked = info.Size() > 0 && unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) == nil
	now, err := f.root.Lstat(claim)
	if err != nil || !os.SameFile(now, info) {
		return nil, false
	}
	return info, unlocked
}

// begin starts the heartbeat, and removes the drafts of earlier owners.
func (c *claim) begin() {
	_ = unix.Flock(int(c.file.Fd()), unix.LOCK_EX|unix.LOCK_NB) // the heartbeat is enough without it
	_, _ = c.file.WriteString(".")
	c.touching.Go(func() {
		for {
			select {
			case <-c.stop:
				return
			case <-time.After(claimHeartbeat):
				_, _ = c.file.WriteString(".")
				_ = c.file.Sync() // A network filesystem would keep the write to itself.
			}
		}
	})
	if c.number == 0 {
		return
	}
	entries, _ := fs.ReadDir(c.dir.root.FS(), ".")
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), claimPrefix(c.name)+"-") {
			_ = c.dir.root.Remove(e.Name())
		}
	}
}

// release ends the turn, and removes the abandoned claims before it. It reports whether another pull had taken over.
func (c *claim) release() (lost bool) {
	if c.file == nil {
		return false
	}
	close(c.stop)
	c.touching.Wait()
	defer func() { _ = c.file.Close() }()
	ours, errOurs := c.file.Stat()
	named, errNamed := c.dir.root.Lstat(claimName(c.name, c.number))
	if errOurs != nil || errNamed != nil || !os.SameFile(ours, named) || c.dir.exists(claimName(c.name, c.number+1)) {
		return true
	}
	for number := c.number; number >= 0; number-- {
		_ = c.dir.root.Remove(claimName(c.name, number))
	}
	return false
}

// clearClaims removes what a pull left behind if it was killed after it had placed a file.
func (f parent) clearClaims(ctx context.Context, name string) error {
	if !f.isClaimed(name) {
		return nil
	}
	c, err := f.claim(ctx, name, nil)
	if c != nil {
		c.release()
	}
	return err
}
