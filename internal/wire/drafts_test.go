package wire

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestADraftMayHaveTheLongestPathOfARelease(t *testing.T) {
	file := DraftFile{Path: strings.Repeat("a", manifest.MaxPathBytes), Draft: source.Key{Kind: source.Draft, Size: 1 << 30}}
	if offer := (&OfferDraft{Draft: Draft{Name: "team/policy", Tag: "v1", Files: []DraftFile{file}}}); !offer.valid() {
		t.Error("peers would hang up on the offer")
	}
}
