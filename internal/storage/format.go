package storage

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

const (
	// Format is the version of the whole data folder. Package convert brings earlier ones up to it.
	Format      = 5
	formatLabel = "kettle store format "
	// formatCopies is how many times the format file repeats its line. The majority decides, so damage to one copy
	// cannot change the version.
	formatCopies = 3
	// unknownFormat is what a format file that is missing or garbled is taken for. Its conversion loses nothing of a later one,
	// but makes additions of what was pulled by identifier.
	unknownFormat = 2
)

// conversionNotes name, for each earlier format, an empty file that exists while the folder is being converted from it.
var conversionNotes = [Format]string{1: "upgrading", 2: "upgrading-2", 3: "upgrading-3", 4: "upgrading-4"}

// checkFormat refuses a store of a later format, and leaves the mark of an earlier one for RaiseFormat.
func (s *Store) checkFormat(dir string) error {
	marker, err := s.fs.Open(filepath.Join(dir, "format"), vfs.Update)
	if errors.Is(err, syscall.EROFS) { // It can still serve, unless it has to be converted.
		marker, err = s.fs.Open(filepath.Join(dir, "format"), vfs.Read)
	}
	if err != nil {
		return err
	}
	defer marker.Close()
	buffer := make([]byte, 512)
	n, err := marker.ReadAt(buffer, 0)
	if err != nil && !errors.Is(err, io.EOF) { // It may pass.
		n, err = marker.ReadAt(buffer, 0)
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return errcode.New(errcode.Disk, "cannot read %s: %w; start again, and if the disk has lost that file for good, delete it",
			filepath.Join(dir, "format"), err)
	}
	text := string(buffer[:n])
	version := agreedVersion(text)
	if version > Format {
		return errcode.New(errcode.Disk,
			"%s has store format %d, and this kettle reads format %d; run the version that wrote it, or choose another --data",
			dir, version, Format)
	}
	if version == 0 { // A new store has no content yet.
		if s.guessed, err = s.exists(filepath.Join(dir, "content")); err != nil {
			return err
		} else if s.guessed {
			version = unknownFormat
		}
	}
	if s.format = cmp.Or(version, Format); s.format == Format && text != formatText {
		_ = rewrite(marker, formatText) // A disk that fails this may still serve.
	}
	for s.from = 1; s.from < s.format; s.from++ {
		if noted, err := s.exists(s.conversionNote(s.from)); noted || err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) exists(path string) (bool, error) {
	_, err := s.fs.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// FormatGuessed reports whether the folder had lost the mark of its format.
func (s *Store) FormatGuessed() bool { return s.guessed }

var formatText = strings.Repeat(formatLabel+strconv.Itoa(Format)+"\n", formatCopies)

// Raised reports whether the folder is marked as being of this format, so that earlier releases refuse it.
func (s *Store) Raised() bool { return s.format == Format }

// RaiseFormat marks the folder as being of this format. A note has the earlier one until Converted is called.
func (s *Store) RaiseFormat() error {
	dir := filepath.Dir(s.content)
	note, err := s.fs.Open(s.conversionNote(s.format), vfs.Update)
	if err != nil {
		return err
	}
	if err := errors.Join(note.Close(), s.fs.SyncDir(dir)); err != nil {
		return err
	}
	marker, err := s.fs.Open(filepath.Join(dir, "format"), vfs.Update)
	if err != nil {
		return err
	}
	if err := errors.Join(rewrite(marker, formatText), marker.Close()); err != nil {
		return err
	}
	s.format = Format
	names, _ := s.fs.List(s.content) // Otherwise the next start does it.
	s.removeSuperseded(names)
	return nil
}

func rewrite(marker vfs.File, text string) error {
	_, err := marker.WriteAt([]byte(text), 0)
	return errors.Join(err, marker.Truncate(int64(len(text))), marker.Sync())
}

// ConvertFrom returns the format from which the folder has yet to be converted, or else Format.
func (s *Store) ConvertFrom() int { return s.from }

// Converted records that the conversion has ended.
func (s *Store) Converted() (err error) {
	s.from = s.format
	for version := 1; version < Format; version++ {
		err = errors.Join(err, s.unlink(s.conversionNote(version)))
	}
	return errors.Join(err, s.fs.SyncDir(filepath.Dir(s.content)))
}

func (s *Store) conversionNote(version int) string {
	return filepath.Join(filepath.Dir(s.content), conversionNotes[version])
}

// agreedVersion returns the version that most copies in a marker give, or zero.
func agreedVersion(text string) int {
	votes := map[int]int{}
	for _, match := range regexp.MustCompile(formatLabel+`(\d+)`).FindAllStringSubmatch(text, -1) {
		version, _ := strconv.Atoi(match[1])
		if votes[version]++; votes[version] > formatCopies/2 {
			return version
		}
	}
	return 0
}
