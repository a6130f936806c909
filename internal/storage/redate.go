package storage

import (
	"os"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// redate gives sealed data the present date, since a hard link has its inode's. Tools such as `aws s3 sync` pass over a file that is
// older than their last look at its path. It returns the inode's new description. Names are its keys.
//
// The caller holds sharing, and has found that nothing outside the store can reach the inode, and that nothing has touched it since it
// was verified. So the new date hides no write. Like a new link, it moves the change time, so the next delivery checks every byte.
// A key that is closed meanwhile keeps the old date in its ledger, which costs one more hash when it is opened.
func (s *Store) redate(names []source.Key, data *os.File) (vfs.Info, error) {
	if err := vfs.Redate(data); err != nil {
		return vfs.Info{}, err
	}
	info, err := vfs.Describe(data)
	if err != nil {
		return info, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range names {
		if f := s.open[key]; f != nil {
			f.redated.Store(new(markOf(info)))
		}
	}
	return info, nil
}

// isAsProven reports whether sealed data has the date that it had when it was last proven, or that redate has given it. The caller
// holds changing.
func (f *File) isAsProven(info vfs.Info) bool {
	redated := f.redated.Load()
	return info.Modified.Equal(f.stamp.Modified) || redated != nil && *redated == markOf(info)
}
