package source

import (
	"slices"
	"testing"
)

func TestAListOfPartsGivesBackItsSizes(t *testing.T) {
	for text, sizes := range map[Parts][]int64{"7": {7}, "6,5*3,2": {6, 5, 5, 5, 2}, "1*11": slices.Repeat([]int64{1}, 11)} {
		if PartsOf(sizes) != text || !slices.Equal(text.Sizes(), sizes) {
			t.Errorf("%v gives %q, and %q gives %v", sizes, PartsOf(sizes), text, text.Sizes())
		}
	}
	for _, malformed := range []Parts{"", "0", "-1", "5,", "5*0", "5*", "5*100001", "1*100000,2"} {
		if sizes := malformed.Sizes(); sizes != nil {
			t.Errorf("%q gives %d sizes", malformed, len(sizes))
		}
	}
}
