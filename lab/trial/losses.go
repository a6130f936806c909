package trial

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/history"
)

// A loss is a file, or the start of one, that a machine ceased to have although its disk did not fail.
type loss struct {
	on   int
	at   time.Duration
	how  string
	file string // its SHA-256
	size int64
}

func (l loss) String() string {
	return fmt.Sprintf("%v: LOSS on machine %d of %.12s: %s", span{l.at, l.at}, l.on, l.file, l.how)
}

// The ways to lose a file, beside the commands rm and gc.
const (
	evicted     = "evicted"
	overwritten = "overwritten"
	// stalled is a download that the daemon gave up, because the hub seemed to have stopped sending.
	stalled = "stalled"
)

// lossLine matches the lines in which a daemon logs a loss, as text or as JSON.
var lossLine = regexp.MustCompile(`time\W+([^\s"]+).*"(evicted a file|removed a file|a lease failed)"` +
	`\W+key\W+([\w-]+)(?:\W+command\W+(\w+)|(.*stopped sending))?`)

// readLosses records the losses that the daemons have logged since it was last called. Only a daemon knows which files
// it chose, so the model takes its word for that, and judges whether it had cause. The caller holds the lock.
func (f *fleet) readLosses() {
	files := f.lab.Hub.Files()
	x := history.NewIndex(&history.History{Files: files})
	for i, m := range f.lab.Machines {
		log, _ := os.ReadFile(m.Log) // A machine that was never on has none.
		lines := lossLine.FindAllStringSubmatch(string(log), -1)
		for _, line := range lines[f.lossesRead[i]:] {
			when, _ := time.Parse(time.RFC3339Nano, line[1])
			key, _ := source.ParseKey(line[3])
			l := loss{on: i, at: when.Sub(f.lab.Epoch), how: line[4], size: key.Size}
			switch {
			case line[2] == "evicted a file":
				l.how = evicted
			case line[5] != "":
				l.how = stalled
			case l.how == "":
				continue
			}
			if file, known := x.FileOf(key); known && key.Kind != source.URL {
				l.file = file.SHA256
				f.lose(l)
			} else if key.Kind == source.URL { // Such a key does not say which version it is.
				for _, version := range f.versions(bareURL) {
					l.file = version.Files[0].SHA256
					f.lose(l)
				}
			}
		}
		f.lossesRead[i] = len(lines)
	}
}

// lose records a loss, and holds a removal to its promises.
func (r *record) lose(l loss) {
	r.losses = append(r.losses, l)
	if l.how == stalled || l.how == overwritten {
		return
	}
	before := span{0, l.at}
	short := l.how == evicted && (r.crowded(l.on, before) || r.happened(l.on, before, "fill-disk"))
	if !short && !r.called(before, func(c *call) bool { return r.orders(c, l) }) {
		r.fail("a file leaves a store only by order, or for want of room", "%v", l)
	}
	// A small file has two keys, and a URL's key names no version, so such a loss may be of another copy.
	given := func(c *call) bool {
		return c.on == l.on && c.Target != bareURL && l.size >= mib && lists(c.gave, l.file) && c.to < l.at-time.Second
	}
	if r.called(before, func(c *call) bool { return given(c) && r.protects(c, span{l.at - time.Second, l.at}) }) {
		r.fail("what is pinned or held stays", "%v", l)
	}
	if l.how == "rm" && r.called(before, func(c *call) bool { return given(c) && r.stillListed(c, l.at) }) {
		r.fail("rm leaves a file that another release lists", "%v", l)
	}
}

// orders reports whether a call can be the cause of a removal.
func (r *record) orders(c *call, l loss) bool {
	if c.Do == "unpublish" { // Each keeper then removes its copy.
		return l.how == "rm" && r.entitled(c) &&
			slices.ContainsFunc(r.publications(c.Target, l.at), func(p *call) bool { return lists(p.asked, l.file) })
	}
	return c.Do == l.how && c.on == l.on && c.User == root && !slices.Contains(c.Flags, "--dry-run") &&
		(c.Do == "gc" || r.asksFor(c, l.file))
}

// stillListed reports whether a machine must still know, at some time, the repository that a pull was given.
func (r *record) stillListed(c *call, at time.Duration) bool {
	since := span{c.from, at}
	return c.Do == "pull" && c.By != "id" && r.delivered(c) && !r.happened(c.on, since, damage...) &&
		!r.called(since, func(other *call) bool {
			return other.on == c.on && (other.Do == "gc" || other.Do == "rm" && other.Target == c.Target)
		})
}

// keeps reports whether a machine that had a release at the start of a span must still have it at the end.
func (r *record) keeps(machine int, release history.Release, during span) bool {
	return !r.happened(machine, during, damage...) && !slices.ContainsFunc(r.losses, func(l loss) bool {
		return l.on == machine && l.how != stalled && lists(release, l.file) &&
			(during.overlaps(span{l.at, l.at}) || l.how == overwritten && l.at < during.to)
	})
}

// crowded reports whether a machine may have lacked room for what was wanted of it during a span, beside what it
// cannot evict. A disk also holds the users' files.
func (r *record) crowded(machine int, during span) bool {
	const block, reserve = 4 << 10, 12 * mib // The reserve is for --keep-free and the daemon's records.
	var stored, written int64
	for _, c := range r.calls {
		if c.from > during.to || c.on != machine && c.Do != "publish" {
			continue
		}
		size := c.size
		if c.Do == "pin" {
			for _, version := range r.versions(c.Target) {
				size += version.Size()
			}
		}
		if c.overlaps(during.back(grace)) || c.quit || slices.Contains([]string{"path", "pin", "publish"}, c.Do) {
			stored += size
		}
		written += 3 * (size + int64(c.files)*2*block)
	}
	m := r.trial.Machines[machine]
	return m.Quota > 0 && stored > m.Quota*mib || m.Disk > 0 && written+reserve > m.Disk*mib
}

func lists(release history.Release, file string) bool {
	return slices.ContainsFunc(release.Files, func(e history.Entry) bool { return e.SHA256 == file })
}
