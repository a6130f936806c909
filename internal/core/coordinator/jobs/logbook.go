package jobs

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// keepFor is how long a release stays on the page after its last pull.
	keepFor = time.Hour
	// maxKept bounds the total number of files in the releases that are kept after their last pull.
	maxKept = 8192
)

// Logbook is a member's recent releases. The zero value is empty.
type Logbook struct {
	entries []*Entry // the most recently pulled first
}

// Entry is a release in a logbook.
type Entry struct {
	*Job
	outline wire.Outline
	private bool
	pulls   int
}

// Begin records a pull of some files of a listing. End must follow.
func (l *Logbook) Begin(now time.Time, id uint64, listing source.Listing, want []source.Entry) *Entry {
	var e *Entry
	if i := slices.IndexFunc(l.entries, func(e *Entry) bool { return e.id == id }); i >= 0 {
		e = l.entries[i]
		l.entries = slices.Delete(l.entries, i, i+1)
	} else {
		e = &Entry{Job: NewJob(now, id), outline: outline(id, listing), private: listing.Secret()}
	}
	l.entries = slices.Insert(l.entries, 0, e)
	e.pulls++
	if e.pulls == 1 {
		e.dropUnsealed()
	}
	e.Want(now, want)
	return e
}

// End records the end of a pull. Failure is nil if it succeeded or was cancelled.
func (l *Logbook) End(now time.Time, e *Entry, failure error) {
	e.pulls--
	if e.pulls > 0 || e.open == 0 {
		l.prune(now)
		return
	}
	if failure != nil {
		e.Fail(now, failure.Error())
	} else { // A cancelled pull must not show as a straggler.
		l.entries = slices.DeleteFunc(l.entries, func(other *Entry) bool { return other == e })
	}
	l.prune(now)
}

// dropUnsealed forgets what a failed pull lacked.
func (e *Entry) dropUnsealed() {
	for path, p := range e.files {
		if !p.sealed {
			delete(e.files, path)
		}
	}
	e.open = 0
}

func (l *Logbook) prune(now time.Time) {
	entries := 0
	files := 0
	l.entries = slices.DeleteFunc(l.entries, func(e *Entry) bool {
		if e.pulls > 0 {
			return false
		}
		entries++
		files += len(e.files)
		return entries > wire.MaxReleases || files > maxKept || now.Sub(e.ended) > keepFor
	})
}

// Fill adds to a member's reply the releases and outlines that the poll asks for.
func (l *Logbook) Fill(now time.Time, node *wire.JobReport, m *wire.JobPoll) {
	if !m.Survey {
		return
	}
	l.prune(now)
	entries := slices.SortedStableFunc(slices.Values(l.entries), func(a, b *Entry) int {
		return min(b.pulls, 1) - min(a.pulls, 1)
	})
	for _, e := range entries[:min(len(entries), wire.MaxReleases)] {
		job := e.Describe(now)
		if e.private && job.Why != "" { // Reasons quote repositories and paths.
			job.Why = "only the pull itself can say why, since the release is private"
		}
		node.Releases = append(node.Releases, job)
		if slices.Contains(m.Outline, e.id) {
			node.Outlines = append(node.Outlines, e.outline)
		}
	}
}

// largest returns the files that an outline has, largest first. Sorting them all would take a second for a long listing.
func largest(all []source.Entry) (files []source.Entry) {
	for _, e := range all {
		if i := sort.Search(len(files), func(i int) bool { return files[i].Key.Size < e.Key.Size }); i < wire.MaxOutlined {
			files = slices.Insert(files[:min(len(files), wire.MaxOutlined-1)], i, e)
		}
	}
	return files
}

func outline(id uint64, listing source.Listing) wire.Outline {
	files := largest(listing.Files)
	o := wire.Outline{ID: id}
	if !listing.Secret() && len(files) > 0 {
		// A release that is not from a repository is named after its largest file.
		o.Name = Clip(cmp.Or(listing.Repo, files[0].Path))
		o.Commit = Clip(listing.Commit)
	}
	slices.SortFunc(files, func(a, b source.Entry) int { return cmp.Compare(a.Path, b.Path) })
	for _, e := range files {
		f := wire.OutlinedFile{Key: e.Key}
		if !listing.Secret() {
			f.Path = Clip(e.Path)
		}
		o.Files = append(o.Files, f)
	}
	return o
}
