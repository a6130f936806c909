package access

import (
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"iter"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Config says what a ledger has to account for.
type Config struct {
	// Data is the data folder.
	Data string
	// Files are those that are stored now, and Stored reports whether one is at any later time.
	Files  []source.Key
	Stored func(source.Key) bool
	// Remembers reports whether the node has any listings, which a lost refusal could reopen.
	Remembers func() bool
	// Public, if set, returns the files that have been delivered under a public listing, and are in no private one. It
	// stands in for the marks of a data folder from before there were any.
	Public func() map[source.Key]bool
	// Delivered, if set, yields the private files that have been delivered, with each credential that may have had them.
	// It stands in for [Ledger.RecordServed] in a data folder from before that.
	Delivered iter.Seq2[[16]byte, source.Key]
}

// Open reads the ledger of a data folder, and forgets the files that are no longer stored. It fails only if the disk does
// not let it read.
func Open(cfg Config) (*Ledger, error) {
	l := &Ledger{
		path: filepath.Join(cfg.Data, "access"), marks: marks{filepath.Join(cfg.Data, "marks")}, stored: cfg.Stored,
		owners: map[source.Key][]Owner{}, verdicts: map[Caller]verdict{}, stale: map[source.Key]string{},
		served: served{has: map[pair]bool{}},
	}
	text, err := os.ReadFile(l.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, vfs.Problem(err)
	}
	names, err := l.marks.list()
	if err != nil {
		return nil, vfs.Problem(err)
	}
	for line := range strings.Lines(string(text)) {
		l.replay(strings.TrimSpace(line))
	}
	var public map[source.Key]bool
	if len(names) == 0 && l.serial == 0 && len(cfg.Files) > 0 && cfg.Public != nil {
		public = cfg.Public()
	}
	l.checkSerial(names, cfg.Remembers)
	l.reconcile(cfg.Files, names, public)
	l.beginServed(cfg.Delivered)
	if len(l.encode()) < len(text)/2 {
		l.appended = compactAfter + 1
	}
	_ = l.flush() // What made it necessary is found again if this is lost.
	return l, nil
}

// checkSerial doubts the log unless the marks show that it has the latest refusal.
func (l *Ledger) checkSerial(names []string, remembers func() bool) {
	logged, marked := l.serial, uint64(0)
	for _, name := range names {
		if serial, ok := parseSerial(name); ok && serial > marked {
			marked, l.serialMark = serial, name
		}
	}
	l.serial = max(logged, marked)
	if l.serial > logged || l.serialMark == "" && remembers() {
		l.doubt()
		l.unwritten = appendLine(l.unwritten, doubtLine)
	}
	l.advance = marked != logged || l.serialMark == ""
}

// reconcile gives each stored file the owners that the log or a mark names. One that has neither owners nor a mark is
// private to Unknown, unless it is in public. The marks are then made to say the same.
func (l *Ledger) reconcile(files []source.Key, names []string, public map[source.Key]bool) {
	marked := map[source.Key][]string{}
	for _, name := range names {
		key, owners, ok := parseMark(name)
		if ok && l.stored(key) {
			marked[key] = append(marked[key], name)
			l.addOwners(key, owners)
		} else if name != l.serialMark {
			_ = l.marks.remove(name)
		}
	}
	maps.DeleteFunc(l.owners, func(key source.Key, _ []Owner) bool { return !l.stored(key) })
	for _, key := range files {
		if len(marked[key]) == 0 && len(l.owners[key]) == 0 && !public[key] {
			l.addOwners(key, []Owner{Unknown})
		}
		right := markName(key, l.owners[key])
		if key.Size > 0 && !slices.Contains(marked[key], right) {
			_ = l.marks.create(right)
		}
		for _, name := range marked[key] {
			if name != right && l.marks.remove(name) != nil {
				l.stale[key] = name
			}
		}
	}
}

// doubtLine says that refusals may have been lost before it.
const doubtLine = "doubt"

// appendLine adds a line with its checksum. Lines begin with their separator, so that one that was cut short cannot
// spoil the next.
func appendLine(text []byte, line string) []byte {
	return fmt.Appendf(text, "\n%s #%08x", line, crc32.ChecksumIEEE([]byte(line)))
}

// replay takes a line of the log. One that is damaged, or has no checksum, may still close something and never opens
// anything.
func (l *Ledger) replay(text string) {
	line, _, _ := strings.Cut(text, " #")
	intact := "\n"+text == string(appendLine(nil, line))
	fields := strings.Fields(line)
	if len(fields) >= 3 {
		l.replayFact(fields)
	}
	if serial, ok := parseSerial(line); ok && intact {
		l.serial = serial
	}
	if digits, ok := strings.CutPrefix(line, "served "); ok && intact {
		if p, ok := parseHex(digits); ok {
			l.served.add(p)
		}
	}
	l.served.begun = l.served.begun || line == servedBegunLine
	if text != "" && !intact || line == doubtLine {
		l.doubt()
	}
}

func (l *Ledger) replayFact(fields []string) {
	owner, ok := parseHex(fields[1])
	if !ok {
		return
	}
	if key, err := source.ParseKey(fields[2]); err == nil && fields[0] == "private" {
		l.addOwner(key, owner)
	}
	if credential, ok := parseHex(fields[2]); ok {
		if v, ok := parseVerdict(fields[0], fields[3:]); ok {
			l.setVerdict(Caller{owner, credential}, v)
		}
	}
}

func parseHex(text string) (value [16]byte, ok bool) {
	decoded, err := hex.DecodeString(text)
	copy(value[:], decoded)
	return value, err == nil && len(decoded) == len(value)
}
