package csi

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/scan"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// mount is the record of what was last mounted at a path.
type mount struct {
	// Choice is a digest, since a URL may be a secret.
	Choice manifest.Hash `json:"choice"`
	Result pull.Result   `json:"result"`
	// Fixed is set for what was published or added in public. No origin has a say in it, so the pod gets it again after a reboot.
	Fixed bool `json:"fixed,omitempty"`
}

func (c choice) digest() manifest.Hash {
	a := c.address
	text := fmt.Appendf(nil, "%q %q %q %q %q %q", a.Target, a.ShortID, a.Path, a.SHA256, c.filter.Include, c.filter.Exclude)
	if c.flags != 0 {
		text = fmt.Append(text, " ", c.flags)
	}
	return sha256.Sum256(text)
}

// mountRecords is a folder with a record for each volume. Calls for one path must not overlap.
type mountRecords string

func (m mountRecords) at(path string) record.File[mount] {
	return record.At[mount](vfs.OS{}, filepath.Join(string(m), fmt.Sprintf("mount-%.16x", sha256.Sum256([]byte(path)))))
}

// open makes the folder, and moves into it the records that 0.3.0 kept beside the socket. The specification allows no file there.
func (m mountRecords) open(socketDir string) error {
	if err := os.MkdirAll(string(m), 0o700); err != nil {
		return err
	}
	if filepath.Clean(string(m)) == socketDir {
		return nil
	}
	old, err := filepath.Glob(filepath.Join(socketDir, "mount-"+strings.Repeat("[0-9a-f]", 32)))
	for _, path := range old {
		from := record.At[mount](vfs.OS{}, path)
		found, failed := from.Load()
		if failed == nil {
			failed = record.At[mount](vfs.OS{}, filepath.Join(string(m), filepath.Base(path))).Save(found)
		}
		if failed == nil {
			failed = from.Remove()
		}
		err = errors.Join(err, failed)
	}
	return err
}

// recallMount makes up for the record of a volume that has been mounted and has none. The daemon still holds what the pod had, so the pod
// gets that again if it is public. It returns zero otherwise.
func recallMount(ctx context.Context, daemon local.Client, path string, wanted choice) (mount, error) {
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) { // The driver makes the mount point only when it mounts.
		return mount{}, nil
	}
	held, err := daemon.HeldVolume(ctx, path)
	repo := wanted.address.Repo
	if err != nil || held.ID.IsZero() || held.Private || repo != "" && !strings.EqualFold(repo, held.Name) {
		return mount{}, err
	}
	return mount{Choice: wanted.digest(), Result: pull.Result{Path: held.Folder, Commit: held.Version, ID: held.ID}, Fixed: true}, nil
}

// isIntact reports whether the volume at a path still holds the folder, and that has the right bytes.
func (m mount) isIntact(ctx context.Context, daemon local.Client, path string) (bool, error) {
	if held, err := daemon.Volumes(ctx, nil); !slices.Contains(held, path) {
		return false, err
	}
	found, err := scan.Path(ctx, m.Result.Path, scan.Options{})
	if err != nil {
		return false, ctx.Err()
	}
	if found.ID() == m.Result.ID {
		return true, nil
	}
	held, err := daemon.HeldVolume(ctx, path) // A pull that names a release's only file has that file's identifier, and not the folder's.
	return err == nil && held.Folder == m.Result.Path && held.ID == found.ID(), err
}
