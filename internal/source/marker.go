package source

import (
	"path"
	"regexp"
)

// markerName matches the names by which writers say that a folder is whole, such as _SUCCESS, .done and STABLE.
var markerName = regexp.MustCompile(`(?i)success|done|complete|finish|ready|stable|commit`)

// IsMarker reports whether a file is empty, and named as a sign that the others are there.
func (e Entry) IsMarker() bool { return e.Key.Size == 0 && markerName.MatchString(path.Base(e.Path)) }

// InRounds divides empty files into the rounds in which they are placed, after every file that has content. Any empty file
// may be a marker under a name that is not known here. Those that are known come last, since a dataset may have empty parts.
func InRounds[T any](empty []T, entry func(T) Entry) (rounds [2][]T) {
	for _, file := range empty {
		if entry(file).IsMarker() {
			rounds[1] = append(rounds[1], file)
		} else {
			rounds[0] = append(rounds[0], file)
		}
	}
	return rounds
}
