package access

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Config says what a ledger has to account for.
type Config struct {
	// Data is the data folder, on FS. Nil means the machine's own filesystem.
	Data string
	FS   vfs.FS
	// Files are those that are stored now, and Stored reports whether one is at any later time, or may yet turn up.
	Files  []source.Key
	Stored func(source.Key) bool
	// PacksOf, if set, returns the packs that have a row for a file. That with its data is the first.
	PacksOf func(source.Key) []source.Key
	// Remembers reports whether the node has any listings, which a lost refusal could reopen.
	Remembers func() bool
	// Hub is the address of the node's hub. The grants of an earlier one have ended.
	Hub string
}

// Open reads the ledger of a data folder, and forgets the files that are no longer stored. It fails only if the disk does
// not let it read.
func Open(cfg Config) (*Ledger, error) {
	fsys := cmp.Or[vfs.FS](cfg.FS, vfs.OS{})
	l := &Ledger{
		log: record.NewLog(fsys, filepath.Join(cfg.Data, "access"), record.Reserve{}), marks: marks{fsys, filepath.Join(cfg.Data, "marks")},
		stored: cfg.Stored, packsOf: cfg.PacksOf,
		owners: map[source.Key][]Owner{}, belongs: map[source.Key][]Owner{}, stale: map[source.Key]string{},
		standings: map[Subject]standing{}, pinned: map[Owner]bool{}, traces: traces{refused: map[uint64]uint32{}},
	}
	if l.packsOf == nil {
		l.packsOf = func(source.Key) []source.Key { return nil }
	}
	lines, err := l.log.Read()
	if err != nil {
		return nil, err
	}
	names, err := l.marks.list()
	if err != nil {
		return nil, vfs.Problem(err)
	}
	var logged int
	for _, line := range lines {
		l.replay(string(line.Text), line.Intact)
		logged += len(line.Text)
	}
	l.checkSerial(names, cfg.Remembers)
	l.reconcile(cfg.Files, names)
	if hub := source.OwnerOf(cfg.Hub); cfg.Hub != "" && hub != l.hub {
		l.useHub(hub)
		l.unwritten = record.AppendLine(l.unwritten, fmt.Sprintf("%s %x", hubLine, hub))
	}
	if len(l.encode()) < logged/2 {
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
		l.unwritten = record.AppendLine(l.unwritten, doubtLine)
	}
	l.advance = marked != logged || l.serialMark == ""
}

// reconcile gives each stored file the owners that the log or a mark names. One that has neither owners nor a mark is
// private to Unknown. The marks are then made to say the same.
func (l *Ledger) reconcile(files []source.Key, names []string) {
	marked := map[source.Key][]string{}
	publicPacks := map[source.Key]bool{}
	for _, name := range names {
		key, owners, count, ok := parseMark(name)
		if pack, shared := parsePackedMark(name); shared && l.stored(pack) {
			publicPacks[pack] = true
		} else if ok && l.stored(key) {
			marked[key] = append(marked[key], name)
			if l.addOwners(key, owners); len(l.owners[key]) < count {
				l.addOwners(key, []Owner{Unknown})
			}
		} else if name != l.serialMark {
			_ = l.marks.remove(name)
		}
	}
	gone := func(key source.Key, _ []Owner) bool { return !l.stored(key) }
	maps.DeleteFunc(l.owners, gone)
	maps.DeleteFunc(l.belongs, gone)
	for _, key := range files {
		if packs := l.packsOf(key); len(packs) > 0 && publicPacks[packs[0]] && len(marked[key])+len(l.owners[key]) == 0 {
			continue
		}
		if len(marked[key]) == 0 && len(l.owners[key]) == 0 {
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

// The first word of each line of the log, and what follows it.
const (
	privateLine = "private"       // OWNER KEY
	belongsLine = "belongs"       // OWNER KEY
	closedLine  = "closed"        // OWNER KEY: the file no longer belongs to this owner
	grantedLine = "granted"       // NAME CREDENTIAL TIME SCOPE
	allowedLine = "allowed"       // NAME CREDENTIAL TIME BOOTED
	refusedLine = "refused"       // NAME CREDENTIAL TIME, never to be forgotten
	heardLine   = "heard-refused" // NAME CREDENTIAL TIME
	tracesLine  = "traces"        // base64 of FINGERPRINT TIME pairs; see traces.go
	horizonLine = "horizon"       // TIME
	pinnedLine  = "pinned"        // NAME
	hubLine     = "hub"           // ADDRESS
	doubtLine   = "doubt"         // Refusals may have been lost before this line.
)

// doubt ends whatever a lost line may have ended.
func (l *Ledger) doubt() {
	l.doubted = true
	l.endGrants(func(Subject) bool { return true })
	for key := range l.belongs {
		l.removeBelongs(key, Anyone)
	}
}

// Doubted reports whether refusals may ever have been lost. If so, that a caller has not been refused proves nothing.
func (l *Ledger) Doubted() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.doubted
}

// replay takes a line of the log. One that is damaged, or has no checksum, may still close something and never opens
// anything.
func (l *Ledger) replay(line string, intact bool) {
	if fields := strings.Fields(line); len(fields) >= 2 {
		l.replayFact(fields[0], fields[1], append(fields[2:], "", "", ""), intact)
		if intact {
			l.traces.replay(fields[0], fields[1])
		}
	}
	if serial, ok := parseSerial(line); ok && intact {
		l.serial = serial
	}
	if !intact || line == doubtLine {
		l.doubt()
	}
}

// replayFact takes the fields of a line. Those in rest may be empty.
func (l *Ledger) replayFact(verb, first string, rest []string, intact bool) {
	name, ok := parseHex(first)
	if !ok {
		return
	}
	key, keyErr := source.ParseKey(rest[0])
	credential, ofSubject := parseHex(rest[0])
	subject := Subject{name, credential}
	at, _ := time.Parse(time.RFC3339Nano, rest[1]) // A time that is missing or torn reads as long ago.
	switch {
	case verb == privateLine && keyErr == nil:
		l.addOwner(key, name)
	case (verb == refusedLine || verb == heardLine) && ofSubject:
		l.refuse(subject, at, verb == refusedLine)
	case !intact:
	case verb == belongsLine:
		l.addBelongs(key, name)
	case verb == closedLine:
		l.removeBelongs(key, name)
	case verb == allowedLine:
		l.allow(subject, at)
		l.replayBoot(subject, rest[2])
	case verb == grantedLine:
		scope, _ := parseHex(rest[2])
		l.grant(subject, Grant{scope, at})
		l.replayBoot(subject, "")
	case verb == pinnedLine:
		l.pinned[name] = true
	case verb == hubLine:
		l.useHub(name)
	}
}

// replayBoot takes when the machine had started at a caller's yes. A line that does not say reads as long ago.
func (l *Ledger) replayBoot(subject Subject, text string) {
	s := l.standings[subject]
	milliseconds, _ := strconv.ParseInt(text, 10, 64)
	s.booted = time.UnixMilli(milliseconds)
	l.standings[subject] = s
}

func parseHex(text string) (value [16]byte, ok bool) {
	decoded, err := hex.DecodeString(text)
	copy(value[:], decoded)
	return value, err == nil && len(decoded) == len(value)
}
