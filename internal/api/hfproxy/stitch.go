package hfproxy

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"math"
	"math/bits"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file keeps a client from joining parts of two versions of a file.
//
// Clients resume without a validator and check no hash. So when the file behind a name can change, the server has to
// remember which parts it has sent. A client cannot complete a file without a tail, a part that includes the last byte.
// It is therefore enough never to send parts of two different versions if either of them is a tail. A client knows the
// size of the version that it began with, so a part of a longer version is a tail if it gets as far as that.

const (
	// Memory is how long a client may keep a part and still be protected.
	Memory = 7 * 24 * time.Hour
	// renewal spaces the writes for a name in steady use, and the sweeps.
	renewal = 24 * time.Hour
)

// Part is how much of a file a response holds.
type Part uint8

// The parts of a file.
const (
	Whole Part = iota // all of it, unless the client breaks off
	Inner             // a range without the last byte
	Tail              // a range with the last byte, and without the first
)

// Ledger records which parts have been sent. It is a folder with one file, a page, for each name. It is safe for
// concurrent use.
type Ledger struct {
	dir string
	now func() time.Time
	// most, unless it is zero, is how many names it takes. Such a ledger forgets nothing until it is full.
	most int

	mu    sync.Mutex // makes deciding and recording one step
	swept time.Time
	pages int // as of the last sweep, with those that have been begun since
}

// page says, for each version, when parts of it were last handed out.
type page map[string]entry

type entry struct {
	Any  time.Time `json:"any"`
	Tail time.Time `json:"tail,omitzero"`
	// From is no more than the start of any range that lacked the first byte. It is zero if that is not known.
	From int64 `json:"from,omitempty"`
}

const (
	// unknown stands for whatever a damaged page said, and for the versions beyond a page's maxVersions.
	unknown     = "unknown"
	maxVersions = 32
)

var errLedgerFull = errors.New("the record of downloads is full")

// NewLedger returns the ledger in dir. It touches the disk only when it is used.
func NewLedger(dir string) *Ledger { return &Ledger{dir: dir, now: time.Now} }

// Path returns the file whose removal makes the ledger forget a name.
func (l *Ledger) Path(name string) string {
	sum := sha256.Sum256([]byte(name))
	return filepath.Join(l.dir, hex.EncodeToString(sum[:16]))
}

// Admit reports whether a part of a version may be handed out under a name. If
// so, that is on the disk before it returns. A Whole is always admitted. A version is the text of a source key, and
// reach is as in [span.reach].
func (l *Ledger) Admit(name, version string, part Part, reach int64) (bool, error) {
	return l.admit(name, sending{Version: version, Part: part, Reach: reach})
}

// admit is Admit for a part whose place is known. Then a head that ends before another version's ranges begin is no danger,
// since it leaves a gap.
func (l *Ledger) admit(name string, s sending) (bool, error) {
	version, part, reach := s.Version, s.Part, s.Reach
	l.mu.Lock()
	defer l.mu.Unlock()
	unlock, err := l.lock()
	if err != nil {
		return false, vfs.Problem(err)
	}
	defer unlock()
	now, path := l.now(), l.Path(name)
	p, err := read(path)
	if err != nil {
		return false, vfs.Problem(err)
	}
	maps.DeleteFunc(p, func(_ string, e entry) bool { return l.most == 0 && !remembered(now, e.Any) })
	for other, e := range p {
		key, _ := source.ParseKey(other)
		if other != version && remembered(now, e.Any) && (s.Head == 0 || s.Head >= e.From) &&
			(part == Tail || part == Inner && (remembered(now, e.Tail) || reach > 0 && reach >= key.Size)) {
			return false, nil
		}
	}
	if _, known := p[version]; !known && len(p) >= maxVersions {
		version = unknown
	}
	e, known := p[version]
	from := e.From
	if !known {
		from = math.MaxInt64
	}
	if s.Start > 0 { // It is rounded down, to save writes.
		from = min(from, 1<<(bits.Len64(uint64(s.Start))-1))
	}
	if from == e.From && now.Sub(e.Any) < renewal && (part != Tail || now.Sub(e.Tail) < renewal) {
		return true, nil
	}
	if e.Any, e.From = now, from; part == Tail {
		e.Tail = now
	}
	if l.sweep(now); len(p) == 0 {
		if l.most > 0 && l.pages >= l.most {
			return false, errLedgerFull
		}
		l.pages++
	}
	p[version] = e
	if err := l.write(path, p); err != nil {
		return false, vfs.Problem(err)
	}
	return true, nil
}

// SentOther reports whether another version is known to have been handed out under a name, however long ago.
func (l *Ledger) SentOther(name, version string) bool {
	p, _ := read(l.Path(name))
	delete(p, version)
	return len(p) > 0
}

// SentBetween is SentOther for a span of time.
func (l *Ledger) SentBetween(name, version string, after, before time.Time) bool {
	p, _ := read(l.Path(name))
	for other, e := range p {
		if other != version && e.Any.Add(renewal).After(after) && e.Any.Before(before) {
			return true
		}
	}
	return false
}

// Sent reports whether a version is known to have been handed out under a name.
func (l *Ledger) Sent(name, version string) bool {
	p, _ := read(l.Path(name))
	_, sent := p[version]
	return sent
}

// lock makes the folder, and keeps other processes out of it. All of a user's jobs share one.
func (l *Ledger) lock() (unlock func(), _ error) {
	dir, err := os.Open(l.dir)
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(l.dir, 0o700); err == nil {
			_ = vfs.OS{}.SyncDir(filepath.Dir(l.dir)) // The sync of a page meets the same disk.
			dir, err = os.Open(l.dir)
		}
	}
	if err != nil {
		return nil, err
	}
	_ = unix.Flock(int(dir.Fd()), unix.LOCK_EX) // Not every filesystem has locks.
	return func() { _ = dir.Close() }, nil
}

// remembered reports whether a time on a page is recent enough to count. It allows for the time being up to one renewal
// old.
func remembered(now, then time.Time) bool { return now.Sub(then) < Memory+renewal }

func read(path string) (page, error) {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return page{}, nil
	} else if err != nil {
		return nil, err
	}
	var p page
	if json.Unmarshal(text, &p) == nil && len(p) > 0 {
		return p, nil
	}
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	return page{unknown: {Any: info.ModTime(), Tail: info.ModTime()}}, nil
}

func (l *Ledger) write(path string, p page) error {
	text, err := json.Marshal(p)
	if err != nil {
		return err
	}
	if err := vfs.Replace(path, filepath.Join(l.dir, "draft"), text); err != nil {
		return err
	}
	return vfs.OS{}.SyncDir(l.dir)
}

// sweep removes the pages that are wholly out of date.
func (l *Ledger) sweep(now time.Time) {
	if now.Sub(l.swept) < renewal {
		return
	}
	l.swept = now
	files, _ := os.ReadDir(l.dir)
	l.pages = len(files)
	if l.pages < l.most {
		return
	}
	for _, file := range files {
		if info, err := file.Info(); err == nil && !remembered(now, info.ModTime()) {
			_ = os.Remove(filepath.Join(l.dir, file.Name()))
			l.pages--
		}
	}
}
