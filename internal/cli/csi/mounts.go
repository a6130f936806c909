package csi

import (
	"context"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"slices"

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
	return sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q %q %q", a.Target, a.ShortID, a.Path, a.SHA256, c.filter.Include, c.filter.Exclude))
}

// mountRecords is a folder with a record for each volume. Calls for one path must not overlap.
type mountRecords string

func (m mountRecords) at(path string) record.File[mount] {
	return record.At[mount](vfs.OS{}, filepath.Join(string(m), fmt.Sprintf("mount-%.16x", sha256.Sum256([]byte(path)))))
}

// isIntact reports whether the volume at a path still holds the folder, and that has the right bytes.
func (m mount) isIntact(ctx context.Context, daemon local.Client, path string) (bool, error) {
	if held, err := daemon.Volumes(ctx, nil); !slices.Contains(held, path) {
		return false, err
	}
	found, err := scan.Path(ctx, m.Result.Path, scan.Options{})
	return err == nil && found.ID() == m.Result.ID, nil
}
