package trial

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// The exit codes of docs/reference/cli.md, and that of a process that a signal ended.
const (
	killed   = -1
	invalid  = 2
	notFound = 3
	denied   = 4
	timedOut = 5
	noRoom   = 6
	badDisk  = 7
	changing = 8
)

const forever = time.Duration(math.MaxInt64 / 2)

// anyDigest stands for the digest of a file that a listing names without one.
const anyDigest = "any"

// A record is all that the model knows: what was done to a fleet, what its callers got, and which files were lost.
type record struct {
	trial Trial
	// heads holds what each repository and the bare URL have been, oldest first.
	heads       map[string][]head
	checkpoints []history.Release
	// ids holds the identifier that Kettle gave each whole release, by its commit.
	ids    map[string]string
	events []*happening
	calls  []*call
	losses []loss
	// undrains are the calls of `drain --undo`.
	undrains []*call
	// emptied is when the trial began to empty every cache, after its last call. It is zero until then.
	emptied time.Duration
	// judged counts the calls that the model has seen.
	judged   int
	failures []Failure
}

// Failure is a broken promise.
type Failure struct{ Promise, Detail string }

func (f Failure) String() string { return "broken: " + f.Promise + ": " + f.Detail }

func (r *record) fail(promise, format string, args ...any) {
	r.failures = append(r.failures, Failure{promise, fmt.Sprintf(format, args...)})
}

// A span is a stretch of time on the lab's clock.
type span struct{ from, to time.Duration }

func (s span) overlaps(other span) bool { return s.from <= other.to && other.from <= s.to }

// String pads the times, so that lines which start with a span sort by time.
func (s span) String() string {
	return fmt.Sprintf("%06.2f-%06.2f s", s.from.Seconds(), s.to.Seconds())
}

// back returns the span with an earlier start.
func (s span) back(by time.Duration) span { return span{s.from - by, s.to} }

// A head is what a target means at the hub from some moment on, and which tokens may read it.
type head struct {
	from time.Duration
	history.Release
	readers []string
	// gated is set if anyone may see the list of files.
	gated bool
}

// A happening is a fault, or a time for which machines are off.
type happening struct {
	Step
	span
}

// A call is one user's request on one machine, and its outcome.
type call struct {
	Step
	span
	on int
	// asked is the release that the call names by commit or identifier, or offers. Its identifier is id.
	asked history.Release
	id    string
	// size and files are the most that the call can be asking for.
	size    int64
	files   int
	timeout time.Duration

	code int
	// said is what the command wrote to its user, and waited the last reason that it gave for waiting.
	said, waited string
	// quit is set if the caller gave up.
	quit bool
	// got has the digest of each file that the caller found by the time read. Unless fresh is set, it may also have
	// what earlier calls left in the folder.
	got   map[string]string
	read  time.Duration
	fresh bool
	// before is what a pull's folder had in it beforehand, and shared lists the files there that are not the user's own.
	before map[string]string
	shared []string
	// exposed is set if a stranger could read the shard that the caller got, and writable if it could change a hold.
	exposed, writable bool
	// ref is the commit of the default branch in the user's cache after a pull, and shown what a look printed.
	ref, shown string
	// pinnedFiles is how many files a pin found of each release, by its name and version.
	pinnedFiles map[string]int
	// hashed is the identifier that "kettle hash" gave the folder after a pull, if it was asked.
	hashed string
	// commit, gotID and remembered are what Kettle said of the files.
	commit, gotID string
	remembered    bool
	// unsure is set if Kettle said that some site did not answer.
	unsure bool
	// gave is the release that the model recognised in got, cut down to the files that the call wanted.
	gave history.Release
}

func (c *call) ok() bool { return c.code == 0 }

func (c *call) refused() bool { return c.code == notFound || c.code == denied }

// brief reports whether a call of path asks for a hold of only a few seconds.
func (c *call) brief() bool { return c.Do == "path" && c.Version%2 == 1 }

// endpoint reports whether the call is made over HTTP.
func (c *call) endpoint() bool {
	return slices.Contains([]string{"get", "head", "ranges", "tree", "webseed"}, c.Do)
}

// moves reports whether the call needs the content of files, and not only their description.
func (c *call) moves() bool { return verbs[c.Do].gets && c.Do != "tree" && c.Do != "head" }

func (c *call) wants(path string) bool {
	return strings.HasPrefix(path, c.Only) && (c.Except == "" || !strings.HasPrefix(path, c.Except))
}

// partial reports whether the call may leave some of a release out.
func (c *call) partial() bool { return c.Only != "" || c.Except != "" }

// whole reports whether the call had its daemon get all of a release. A pull skips what its folder has already.
func (c *call) whole() bool { return c.Do == "pull" && c.fresh && !c.partial() }

// wanted returns the part of a release that the call asks for.
func (c *call) wanted(release history.Release) history.Release {
	release.Files = slices.DeleteFunc(slices.Clone(release.Files), func(e history.Entry) bool {
		return !c.wants(e.Path)
	})
	return release
}

func (c *call) String() string {
	text := fmt.Sprintf("%v: %s %s on machine %d, by user %d with token %q",
		c.span, c.Do, c.Target, c.on, c.User, c.Token)
	if c.By != "" || c.partial() {
		text += fmt.Sprintf(" (by %q %.8s, only %q, except %q)", c.By, c.asked.Commit, c.Only, c.Except)
	}
	if c.Do == "pull" {
		text += fmt.Sprintf(" (%v, cache %t, fresh %t)", c.Flags, c.Cache, c.fresh)
	}
	if c.Do == "rm" && c.shown != "" {
		text += fmt.Sprintf(" (ls then shows %q)", c.shown)
	}
	if c.waited != "" {
		text += fmt.Sprintf(" (waited: %s)", c.waited)
	}
	if c.unsure {
		text += " (a site did not answer)"
	}
	if c.quit {
		text += ", who gave up"
	}
	return fmt.Sprintf("%s: exit %d, commit %.8q, %d files: %s", text, c.code, c.commit, len(c.got),
		strings.ReplaceAll(c.said[max(0, len(c.said)-500):], "\n", " | "))
}

// aim fits a call to its target as that is now, and reports whether it makes sense. A step is drawn with no knowledge
// of what came before, so it may ask for an identifier that nobody knows yet, or for a URL's commit.
func (r *record) aim(c *call) bool {
	if c.Do == "add" {
		c.Target = checkpoint
	}
	if (c.Do == "miss" || c.Do == "trespass") && !slices.Contains(repos, c.Target) {
		return false
	}
	versions := r.versions(c.Target)
	c.timeout = 3 * grace
	if !verbs[c.Do].gets {
		c.asked, c.Only, c.Except = r.checkpoints[c.Version%checkpoints], "", ""
		if c.Do == "add" || c.Do == "publish" {
			c.size, c.files = c.asked.Size(), len(c.asked.Files)
		} else if c.Do == "verify" {
			c.files = r.mostStored()
		}
		c.timeout += r.floor(c)
		return true
	}
	if c.Do == "webseed" {
		c.Token = ""
	}
	if c.endpoint() || c.Target == bareURL {
		c.Except = ""
	}
	switch {
	case c.Do == "tree" || c.Target == bareURL:
		c.Only = ""
	case c.endpoint() && c.Only != config:
		c.Only = shard
	}
	switch hub := slices.Contains(repos, c.Target); {
	case !hub && (c.Do == "ranges" || c.Do == "webseed"),
		(c.Target == bareURL || c.Target == checkpoint) && (c.endpoint() || c.Do == "prefetch"):
		return false
	case c.Target == checkpoint:
		c.By = "id"
	case !hub:
		c.By = ""
	case c.Do == "ranges" || c.Do == "webseed" || c.By != "" && (c.endpoint() || c.Do == "prefetch"):
		c.By = "commit"
	}
	c.Cache = c.Cache && slices.Contains(repos, c.Target) && c.By != "id"
	if c.By != "" {
		c.asked = versions[c.Version%len(versions)]
		if c.Target != checkpoint {
			c.asked = versions[len(versions)-1-c.Version%len(versions)]
		}
		c.id = r.ids[c.asked.Commit]
	}
	wanted := c.wanted(versions[0])
	c.size, c.files = wanted.Size(), len(wanted.Files)
	c.timeout += r.floor(c)
	return c.files > 0 && (c.By != "id" || c.id != "")
}

// mostStored returns how many files a machine can have by now.
func (r *record) mostStored() (files int) {
	counted := map[string]bool{}
	for _, c := range r.calls {
		if !counted[c.Target] {
			counted[c.Target] = true
			files += len(r.versions(c.Target)) * len(r.versions(c.Target)[0].Files)
		}
	}
	return files
}

// versions returns every release that a target has meant, or can come to mean if it is not the hub's.
func (r *record) versions(target string) (releases []history.Release) {
	if r.heads[target] == nil {
		return r.checkpoints
	}
	for _, h := range r.heads[target] {
		releases = append(releases, h.Release)
	}
	return slices.CompactFunc(releases, func(a, b history.Release) bool { return slices.Equal(a.Files, b.Files) })
}

// candidates returns what a call was given or, if nothing, each release that it can have been asking for.
func (r *record) candidates(c *call) (releases []history.Release) {
	if c.gave.Files != nil {
		return []history.Release{c.gave}
	}
	for _, version := range r.versions(c.Target) {
		named := cmp.Or(c.asked.Commit, c.commit, version.Commit) == version.Commit
		if named || !verbs[c.Do].gets || r.heads[c.Target] == nil {
			releases = append(releases, c.wanted(version))
		}
	}
	return releases
}

// asksFor reports whether a call can have been about the file with some SHA-256.
func (r *record) asksFor(c *call, file string) bool {
	return (verbs[c.Do].gets || c.Do == "rm") &&
		slices.ContainsFunc(r.candidates(c), func(release history.Release) bool { return lists(release, file) })
}

// wantedOn reports whether a call on a machine can have needed a file during a span.
func (r *record) wantedOn(machine int, file string, during span) bool {
	return r.called(during, func(c *call) bool { return c.on == machine && c.moves() && r.asksFor(c, file) })
}

// add records a call that has ended.
func (r *record) add(c *call) {
	r.calls = append(r.calls, c)
	if c.ok() && c.got != nil {
		c.gave = r.recognise(c)
	}
	switch {
	case !c.ok() || c.gotID == "":
	case c.Do != "pull":
		r.ids[c.asked.Commit] = c.gotID
	case !c.partial() && c.Target != bareURL:
		r.ids[c.gave.Commit] = c.gotID
	}
}

// recognise returns the version of its target that a call was given, or none.
func (r *record) recognise(c *call) history.Release {
	for _, version := range slices.Backward(r.versions(c.Target)) {
		version = c.wanted(version)
		lacks := func(e history.Entry) bool { return c.got[e.Path] != e.SHA256 && c.got[e.Path] != anyDigest }
		named := !slices.Contains(repos, c.Target) || cmp.Or(c.asked.Commit, c.commit, version.Commit) == version.Commit
		if named && !slices.ContainsFunc(version.Files, lacks) && (!c.fresh || len(c.got) == len(version.Files)) {
			return version
		}
	}
	return history.Release{}
}

// story returns the record for people to read, in order of time.
func (r *record) story() string {
	var lines []string
	for _, c := range r.calls {
		lines = append(lines, c.String())
	}
	for _, e := range r.events {
		lines = append(lines, fmt.Sprintf("%v: FAULT %s %v", e.span, e.Do, e.On))
	}
	for _, l := range r.losses {
		lines = append(lines, l.String())
	}
	for target, heads := range r.heads {
		for _, h := range heads {
			at := span{h.from, h.from}
			lines = append(lines, fmt.Sprintf("%v: HUB %s is %.8s, for %q", at, target, h.Commit, h.readers))
		}
	}
	slices.Sort(lines)
	for _, failure := range r.failures {
		lines = append(lines, failure.String())
	}
	return strings.Join(lines, "\n") + "\n"
}
