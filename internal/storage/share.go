package storage

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file decides which deliveries may be hard links to a sealed file.
//
// Links share both content and permissions, and root can write through anybody's, as from a container. So all the links
// to an inode outside the store must belong to one audience, which is either public or private:
//
//   - read-only mounts, which bind root too. Only they may share a kept file;
//   - a single delivery, which any users who cannot write to it may have in common, as in a team's folder;
//   - a single hold, or a single delivery to a user who can write to it.
//
// The first delivery chooses the audience, and KEY.audience records it. Once the last outside link is
// deleted, the next delivery chooses again. An audience is chosen only for an inode that nothing has touched since it
// was verified. So for as long as a recipient's link exists, nobody outside that audience can have written to it.
//
// An outside link without a matching record may be one that root has made. No further
// links are made to such an inode. So a record that is lost or damaged costs a copy, and is never unsafe.

// ErrShared reports that a file's inode is already linked somewhere that the recipient must not share.
var ErrShared = errors.New("the node's copy is linked to a hold or another delivery, and saving over one would change the other")

// ErrTaken is ErrShared if the only outside link is an earlier one of the same audience, which must stay the only one.
var ErrTaken = errors.New("an earlier delivery or hold shares the node's copy, and saving over one would change the other")

// Recipient is the user to whom a file is delivered.
type Recipient struct {
	UID int
	// Private is set if the file is only for users whom its origin has let in.
	Private bool
	// Hold is set if the link is for a hold, which no write to another folder may change.
	Hold bool
	// ReadOnlyMount is set if the link will be reached only through a read-only mount, which binds root too.
	ReadOnlyMount bool
}

// alone reports whether r is an audience by itself. Root ignores a file's mode, and the node's own user can change it.
func (r Recipient) alone() bool {
	return !r.ReadOnlyMount && (r.Hold || r.UID == 0 || r.UID == os.Geteuid())
}

// record returns the audience record of an inode that has been delivered to r.
func (r Recipient) record(inode vfs.Info) string {
	return fmt.Sprintf("%d %d %s\n", inode.Inode, inode.Modified.UnixNano(), r.audience())
}

// audience names the recipients with whom r may share an inode.
func (r Recipient) audience() string {
	who, access := "readers", "public"
	if r.ReadOnlyMount {
		who = "volumes"
	} else if r.alone() {
		who = fmt.Sprintf("user-%d", r.UID)
	}
	if r.Private {
		access = "private"
	}
	return who + " " + access
}

// Share gives data, which is open on the sealed file of key, the permissions that a recipient needs, and then
// calls link to make the recipient's hard link. If it fails, the recipient must get a reflink or a copy.
// The first link of a delivery also gives the file a new date.
func (s *Store) Share(key source.Key, data *os.File, verified Version, to Recipient, link func() error) error {
	// The new link must exist before the next caller counts the links.
	s.sharing.Lock()
	defer s.sharing.Unlock()
	info, err := vfs.Describe(data)
	if err != nil {
		return err
	}
	names := s.namesOf(key, info)
	// A name that came or went during the count could hide an outside link.
	if after, err := vfs.Describe(data); err != nil || after.Links != info.Links || len(names) == 0 {
		return ErrChanged
	}
	record := to.record(info)
	switch {
	case s.keptFrom(to, key):
		err = ErrKept
	case info.Links <= len(names) && (!info.Touched.Equal(verified.Touched) || !info.Modified.Equal(verified.Modified) || vfs.HasWriter(data)):
		err = ErrShared // by a link that has been deleted
	case info.Links <= len(names):
		err = s.chooseAudience(names, info, data, to)
	case !s.hasAudience(names, record) || !vfs.HasAccess(data, to.Private):
		err = ErrShared
	case !to.ReadOnlyMount && info.Links == len(names)+1:
		err = ErrTaken
	case !to.ReadOnlyMount:
		err = ErrShared
	}
	if to.Private && (err == nil || errors.Is(err, ErrTaken)) { // The one link may be at the recipient's own path.
		err = cmp.Or(vfs.AddReader(data, to.UID), err)
	}
	if err != nil {
		return err
	}
	return link()
}

// keptFrom reports whether a recipient may have no link to a file, because it is kept.
func (s *Store) keptFrom(to Recipient, key source.Key) bool {
	return slices.ContainsFunc(s.Alike(key), func(twin source.Key) bool { return s.isolated(twin) || !to.ReadOnlyMount && s.exclusive(twin) })
}

// WillCopy reports whether Share is sure to refuse a recipient's link, as things stand.
func (s *Store) WillCopy(key source.Key, to Recipient) bool {
	s.sharing.Lock()
	defer s.sharing.Unlock()
	info, _ := s.fs.Stat(s.path(key, sealedSuffix)) // One that is missing has no links.
	names := s.namesOf(key, info)
	return s.keptFrom(to, key) || info.Links > len(names) && (!to.ReadOnlyMount || !s.hasAudience(names, to.record(info)))
}

// namesOf returns the keys whose sealed data is the given inode, which is that of key.
func (s *Store) namesOf(key source.Key, inode vfs.Info) (names []source.Key) {
	candidates := []source.Key{key}
	if inode.Links > 1 {
		candidates = s.Alike(key)
	}
	for _, twin := range candidates {
		if info, err := s.fs.Stat(s.path(twin, sealedSuffix)); err == nil && info.Inode == inode.Inode {
			names = append(names, twin)
		}
	}
	return names
}

// chooseAudience prepares an inode that has no outside links for a new audience.
func (s *Store) chooseAudience(names []source.Key, inode vfs.Info, data *os.File, to Recipient) (err error) {
	if err := vfs.ResetAccess(data, to.Private); err != nil {
		return err
	}
	if !to.Hold && !to.ReadOnlyMount { // A hold's paths never have other content.
		if inode, err = s.redate(names, data); err != nil {
			return err
		}
	}
	record := to.record(inode)
	if s.hasAudience(names, record) {
		return nil
	}
	if err := s.forgetAudience(names); err != nil {
		return err
	}
	file, err := s.fs.Open(s.path(names[0], audienceSuffix), vfs.Update)
	if err != nil {
		return err
	}
	_, err = file.WriteAt([]byte(record), 0)
	return errors.Join(err, file.Close())
}

func (s *Store) hasAudience(names []source.Key, record string) bool {
	text := make([]byte, len(record)+1)
	for _, key := range names {
		file, err := s.fs.Open(s.path(key, audienceSuffix), vfs.Read)
		if err != nil {
			continue
		}
		n, _ := file.ReadAt(text, 0)
		_ = file.Close()
		if string(text[:n]) == record {
			return true
		}
	}
	return false
}

// forgetAudience deletes the records durably: one that came back after a power cut would be wrong.
func (s *Store) forgetAudience(names []source.Key) error {
	found := false
	for _, key := range names {
		path := s.path(key, audienceSuffix)
		if _, err := s.fs.Stat(path); err == nil {
			found = true
		}
		if err := s.unlink(path); err != nil {
			return err
		}
	}
	if !found {
		return nil
	}
	return s.fs.SyncDir(s.content)
}
