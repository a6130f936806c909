package convert

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Until format 4, the log of access, the roster and the receipts each had their own form of line. These steps give them the form of
// package record, and leave the texts alone.

// readText returns the content of a file in the data folder, or nothing if there is no such file.
func readText(f Folder, name string) (string, error) {
	text, err := vfs.ReadFile(f.FS, filepath.Join(f.Data, name))
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(text), err
}

// reframe returns the lines of a file, with today's checksum on each that parse accepts. It copies the others, so that a damaged
// line stays damaged and a converted one stays converted. Changed is set if parse has accepted any.
func reframe(file string, parse func(line string) (text string, intact bool)) (lines []byte, changed bool) {
	for line := range strings.SplitSeq(file, "\n") {
		if text, intact := parse(line); intact {
			lines, changed = record.AppendLine(lines, text), true
		} else if line != "" {
			lines = fmt.Appendln(lines, line)
		}
	}
	return lines, changed
}

// checksumAfter returns a parser of lines that end in a separator and the CRC-32 of what comes before.
func checksumAfter(separator string) func(string) (string, bool) {
	return func(line string) (string, bool) {
		text, sum, _ := strings.Cut(line, separator)
		return text, sum == fmt.Sprintf("%08x", crc32.ChecksumIEEE([]byte(text)))
	}
}

// reframeAccess converts the lines of the log of access. Format 1 had no checksums, so its lines count as damaged: they still
// close files, and open nothing. So do all lines, if the disk has no room for this step.
func reframeAccess(f Folder) error {
	file, err := readText(f, "access")
	lines, changed := reframe(file, checksumAfter(" #"))
	if err != nil || !changed {
		return err
	}
	_, err = record.NewLog(f.FS, filepath.Join(f.Data, "access"), record.Reserve{}).Replace(lines)
	if errcode.Is(err, errcode.NoSpace) {
		f.Log.Warn("the disk is full, so private releases will need their origin once more", "error", err)
		return nil
	}
	return err
}

// accessLines returns the text of each line in the log of access, before or after reframeAccess, and whether or not it is intact.
func accessLines(f Folder) (texts []string, _ error) {
	file, err := readText(f, "access")
	for line := range strings.Lines(file) {
		if entry := record.ParseEntry([]byte(line)); entry.Intact {
			line = string(entry.Text)
		}
		texts = append(texts, line)
	}
	return texts, err
}

// reframeReceipts gives the receipts the checksums that they lacked. Without room for that they are lost, which can only cost
// origin bytes.
func reframeReceipts(f Folder) error {
	file, err := readText(f, "receipts")
	receipts, isOld := strings.CutPrefix(file, "kettle receipts 1\n")
	if err != nil || !isOld {
		return nil
	}
	lines, _ := reframe(receipts, func(line string) (string, bool) { return line, line != "" })
	_, _ = record.NewLog(f.FS, filepath.Join(f.Data, "receipts"), record.Reserve{}).Replace(lines)
	return nil
}
