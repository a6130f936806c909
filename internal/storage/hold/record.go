package hold

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	records "github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// lostTerm stands in for the time of a hold whose record is missing or beyond repair. Its jobs are still known by their locks. A
// `kettle path` may have asked for any time, so no clock ends what may be one.
func (h *hold) lostTerm() term {
	if h.forVolumes() || strings.HasPrefix(filepath.Base(h.dir), mountedPrefix) {
		return newTerm(7 * 24 * time.Hour)
	}
	return newTerm(longestTerm)
}

// isLost reports whether a hold's record was lost, and nobody has asked for its folder since.
func (h *hold) isLost() bool { return len(h.Release.Paths) == 0 && !h.Until.IsZero() }

// Lost returns how many holds have lost their records. It does no I/O.
func (s *Set) Lost() int { return int(s.lost.Load()) }

// record is what the disk says about a hold. It is kept twice, so that a flipped bit loses nothing.
type record struct {
	UID int `json:"uid"`
	// Release has only the files that are held.
	Release inventory.Release `json:"release"`
	// Repeats are the held files that Release lacks, since it has one path for each content.
	Repeats map[string]source.Key `json:"repeats,omitempty"`
	term
	Volumes []string `json:"volumes,omitempty"`
	// Jobs are the names of lock files, so that one which is deleted is missed.
	Jobs []string `json:"jobs,omitempty"`
	// VolumesLost is set from the loss of a record until the driver has said where the folder is mounted.
	VolumesLost bool `json:"volumes_lost,omitempty"`
}

func (h *hold) file() records.File[record] {
	return records.Twice[record](vfs.OS{}, filepath.Join(h.dir, recordName))
}

// load reads a hold's record. A failed read says nothing about the record, so the hold then lasts until a read works.
func (s *Set) load(h *hold) error {
	r, err := h.file().Load()
	missing := errors.Is(err, fs.ErrNotExist)
	if err != nil && !missing && !errors.Is(err, records.ErrDamaged) {
		if !h.unread {
			s.log.Error("cannot read a hold's record; keeping its folder, and trying again", "error", err)
		}
		h.unread = true
		return vfs.Problem(err)
	}
	switch {
	case missing && h.isEmpty(): // A crash came before its first record, which comes before its first file.
	case err != nil:
		r = record{term: h.lostTerm(), VolumesLost: true}
	}
	h.record, h.unread, h.saved = r, false, err == nil
	if h.isLost() {
		if term := h.lostTerm(); term.Most == longestTerm { // An earlier release gave it a week.
			h.term, h.stale = term, true
		}
		s.lost.Add(1)
		s.log.Error("a hold's record is damaged or missing, and its folder stays; hold its release again, or delete the folder as root",
			"folder", h.dir)
	}
	s.count(r.Release, 1)
	if r.Release.Private { // A backup may have been restored without its modes, or without its ACLs.
		if err := vfs.AdmitUser(h.dir, r.UID); err != nil {
			err = errors.Join(err, os.Chmod(h.dir, 0o700))
			s.log.Warn("cannot open a private hold to its own user alone", "error", err)
		} else if r.UID != 0 && r.UID != os.Geteuid() {
			h.readmit()
		}
	}
	return nil
}

// readmit lets the user read the linked files again that have lost their ACLs. Holding the release again mends any that this cannot.
func (h *hold) readmit() {
	entries, _ := os.ReadDir(h.dir)
	for _, folder := range slices.DeleteFunc(entries, func(e fs.DirEntry) bool { return !e.IsDir() }) {
		for _, path := range slices.AppendSeq(slices.Collect(maps.Values(h.Release.Paths)), maps.Keys(h.Repeats)) {
			file, err := os.OpenFile(filepath.Join(h.dir, folder.Name(), path), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
			if err != nil {
				continue
			}
			if info, err := file.Stat(); err == nil && vfs.HasAccess(file, true) && !slices.Contains(vfs.NamedReaders(file, info), h.UID) {
				_ = vfs.AddReader(file, h.UID)
			}
			_ = file.Close()
		}
	}
}

func (h *hold) hasLostRecord() bool {
	_, err := os.Lstat(filepath.Join(h.dir, recordName))
	return errors.Is(err, fs.ErrNotExist)
}

// isDeleted reports whether a hold's folder is known to be gone.
func (h *hold) isDeleted() bool {
	_, err := os.Lstat(h.dir)
	return errors.Is(err, fs.ErrNotExist) || h.isEmpty()
}

// isEmpty reports whether a hold's subfolder is known to have no folder of a release.
func (h *hold) isEmpty() bool {
	entries, err := os.ReadDir(h.dir)
	return err == nil && !slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name()[0] != '.' })
}

// forVolumes reports whether a hold was made for volumes. Its folder's name says so, and outlasts its record.
func (h *hold) forVolumes() bool { return strings.HasPrefix(filepath.Base(h.dir), volumePrefix) }

// save makes r the hold's record durably. It writes nothing if the disk has r already, so that needs no room.
func (h *hold) save(r record) error {
	if !h.saved || !h.hasSaved(r) {
		err := h.file().Save(r)
		if h.saved = err == nil; err != nil {
			return err
		}
	}
	h.adopt(r, false)
	return nil
}

func (h *hold) hasSaved(r record) bool {
	if !h.stale && !sameTerms(h.record, r) {
		return false
	}
	old, err := h.file().Load()
	return err == nil && sameTerms(old, r) && maps.Equal(old.Release.Paths, r.Release.Paths)
}

// sameTerms compares all of two records but their files.
func sameTerms(a, b record) bool {
	a.Release.Paths, b.Release.Paths = nil, nil
	first, _ := json.Marshal(a) // A record always has a JSON form, and its times compare only in that.
	second, _ := json.Marshal(b)
	return bytes.Equal(first, second)
}

// adopt takes the terms of r. The rest of a record is read by drafts without a lock.
func (h *hold) adopt(r record, stale bool) {
	h.term, h.Volumes, h.VolumesLost, h.Jobs, h.stale = r.term, r.Volumes, r.VolumesLost, r.Jobs, stale
}

// amend is save for a change that must also work on a full disk, since ending holds is how that is relieved. The change
// then takes effect at once, and [Set.List] saves it or removes the hold.
func (h *hold) amend(r record) error {
	err := h.save(r)
	if errcode.Is(err, errcode.NoSpace) {
		h.adopt(r, true)
		return nil
	}
	return err
}
