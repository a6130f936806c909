package source

import (
	"slices"
	"testing"
)

func TestOnlyThePathsThatClashOrEscapeAreUnfit(t *testing.T) {
	var listed []Entry
	for _, path := range []string{"z", "twice", "a/b", "../up", "a-b", "a", "twice", "bad\xff", ""} {
		listed = append(listed, Entry{Path: path})
	}
	files, unfit := Fit(listed)
	if !slices.Equal(files, []Entry{{Path: "a/b"}, {Path: "a-b"}, {Path: "z"}}) || len(unfit) != 6 {
		t.Errorf("the files are %v, and %v are unfit", files, unfit)
	}
}
