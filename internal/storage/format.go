package storage

import (
	"errors"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

const (
	// The version covers the whole data folder. Builds that read only formatBefore would drop parts of its pins, holds,
	// marks and names in silence.
	formatVersion = "2"
	formatBefore  = "1"
	formatLabel   = "kettle store format "
	// formatCopies is how many times the format file repeats its line. The majority decides, so damage to one copy
	// cannot change the version.
	formatCopies = 3
)

// checkFormat refuses a store of another version than this or the one before. A format file that is missing, damaged or
// of the version before is written again. A disk that fails that may still serve.
func (s *Store) checkFormat(dir string) error {
	marker, err := s.fs.Open(filepath.Join(dir, "format"), vfs.Update)
	if err != nil {
		return err
	}
	defer marker.Close()
	buffer := make([]byte, 512)
	n, _ := marker.ReadAt(buffer, 0)
	text := string(buffer[:n])
	if version := agreedVersion(text); version != "" && version != formatVersion && version != formatBefore {
		return errcode.New(errcode.Disk,
			"%s has store format %s, and this kettle reads format %s; run the version that wrote it, or choose another --data",
			dir, version, formatVersion)
	}
	if agreedVersion(text) == formatBefore {
		if note, err := s.fs.Open(s.upgradePath(), vfs.Update); err == nil {
			_ = errors.Join(note.Close(), s.fs.SyncDir(dir))
		}
	}
	if right := strings.Repeat(formatLabel+formatVersion+"\n", formatCopies); text != right {
		_, _ = marker.WriteAt([]byte(right), 0)
		_ = marker.Truncate(int64(len(right)))
		_ = marker.Sync()
	}
	return nil
}

// upgradePath names an empty file that exists from the first start on a folder of the format before, until EndUpgrade.
func (s *Store) upgradePath() string { return filepath.Join(filepath.Dir(s.content), "upgrading") }

// Upgrading reports whether the folder comes from a build with the format before this one, and EndUpgrade has yet to be called.
func (s *Store) Upgrading() bool {
	_, err := s.fs.Stat(s.upgradePath())
	return err == nil
}

// EndUpgrade records that the rest of the node has done what an upgrade needs.
func (s *Store) EndUpgrade() error { return s.unlink(s.upgradePath()) }

// agreedVersion returns the version that most copies in a marker give, or nothing.
func agreedVersion(text string) string {
	votes := map[string]int{}
	for _, match := range regexp.MustCompile(formatLabel+`(\d+)`).FindAllStringSubmatch(text, -1) {
		if votes[match[1]]++; votes[match[1]] > formatCopies/2 {
			return match[1]
		}
	}
	return ""
}
