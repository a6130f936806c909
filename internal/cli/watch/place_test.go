package watch

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// follow returns what a place prints for successive lists of live tags, each of which is a letter. X cannot be pulled.
func follow(skip bool, lists ...string) (printed string) {
	var place *Place
	for i, list := range lists {
		var tags []wire.Binding
		for _, letter := range list {
			tags = append(tags, wire.Binding{Tag: string(letter), Sequence: uint64(letter)})
		}
		if place == nil {
			place = NewPlace(tags, skip)
		}
		for range 10 {
			tag, due := place.Next(uint64(i+1), tags)
			if !due {
				break
			}
			if tag == source.LatestTag {
				tag = list[len(list)-1:]
			}
			if tag == "x" {
				place.Skip()
			} else {
				place.Printed(tag)
				printed += tag
			}
		}
	}
	return printed
}

func TestWhichTagsAreWatched(t *testing.T) {
	for claim, c := range map[string]struct{ got, want string }{
		"it starts at the latest":             {follow(false, "abc", "abcd"), "cd"},
		"it misses none of a new name":        {follow(false, "", "abc"), "abc"},
		"it may skip to the latest":           {follow(true, "a", "abc"), "ac"},
		"it goes on after its tag is retired": {follow(false, "a", "cd"), "acd"},
		"it follows an unpublish back":        {follow(false, "ab", "a", "ab"), "bab"},
		"it ignores an old tag's return":      {follow(false, "b", "ab"), "b"},
		"it passes over a conflict":           {follow(false, "a", "ax", "axy"), "ay"},
	} {
		if c.got != c.want {
			t.Errorf("%s: it prints %q, not %q", claim, c.got, c.want)
		}
	}
}
