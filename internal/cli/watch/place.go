// Package watch has the parts of `kettle watch` that need no daemon: which tag comes next, and when the reader is done with one.
package watch

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/orders"
)

// place is how far a watcher has come through the tags of a name.
type place struct {
	skip bool
	news orders.News
	// last is the tag that was printed last. It is nil before the first, unless the name is known to have had no tags.
	last *registry.Step
	// first is where the watcher began, and settled has the tags since then that were printed or reported.
	first   registry.Step
	settled map[string]bool
	// refused has the tags that can never be printed, and withdrawn those that were unpublished when the voters last answered.
	refused, withdrawn map[string]bool
	// hurried makes the latest tag come next.
	hurried bool
}

func newPlace(skip bool) *place {
	return &place{skip: skip, settled: map[string]bool{}, refused: map[string]bool{}, withdrawn: map[string]bool{}}
}

// hear takes in news. An old table cannot bring back a tag that the watcher has seen unpublished.
func (p *place) hear(news orders.News) {
	if news.Behind {
		news.Tags = slices.DeleteFunc(slices.Clone(news.Tags), func(s registry.Step) bool { return p.withdrawn[s.Tag] })
	} else {
		clear(p.withdrawn)
		for _, s := range news.Unpublished {
			p.withdrawn[s.Tag] = true
		}
		if p.last == nil && len(news.Tags) == 0 {
			p.last = &registry.Step{}
		}
	}
	for _, s := range news.Tags {
		if p.last != nil && s.Tag == p.last.Tag && p.last.After(s) && !slices.Contains(news.Conflicts, s.Tag) {
			p.last = &s // The other side of a split had published it earlier.
		}
	}
	p.news = news
}

// jumps reports whether the watcher may pass over live tags just now.
func (p *place) jumps() bool { return p.skip || p.hurried || p.last == nil }

// due returns the tags that are still to be printed, in order: those after the last, or else the latest if the last has been unpublished.
func (p *place) due() []registry.Step {
	var due []registry.Step
	for i, s := range p.news.Tags {
		if !p.refused[s.Tag] && (p.last == nil || (s.After(*p.last) || i == len(p.news.Tags)-1) && p.news.Supersedes(s, *p.last)) {
			due = append(due, s)
		} else if p.last == nil {
			due = nil // It never starts with a tag that was already old.
		}
	}
	return due
}

// printed moves the watcher to a tag.
func (p *place) printed(s registry.Step) {
	if p.last == nil { // The news for a watcher with no place may have gaps, so it asks afresh.
		p.news = orders.News{}
	}
	if p.first.Tag == "" {
		p.first = s
	}
	p.last, p.settled[s.Tag], p.hurried = &s, true, false
}

// leftOut returns those of some tags that the watcher has passed without being asked to, each only once.
func (p *place) leftOut(steps []registry.Step) (tags []string) {
	for _, s := range steps {
		if !p.skip && p.last != nil && s.After(p.first) && p.last.After(s) && !p.settled[s.Tag] {
			tags, p.settled[s.Tag] = append(tags, s.Tag), true
		}
	}
	return tags
}
