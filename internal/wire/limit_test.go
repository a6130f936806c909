package wire_test

import (
	"bytes"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestTheLongestListThatIsAcceptedCanBeSent(t *testing.T) {
	for _, length := range []int{139, 1024} {
		files := sort.Search(source.MaxFiles, func(n int) bool { return wire.CheckListing(n+1, (n+1)*length) != nil })
		key := source.Key{Kind: source.SHA256, Size: source.MaxSize, Digest: manifest.Hash{1}}
		entry := source.Entry{Path: strings.Repeat("x", length), Key: key, Root: manifest.Hash{1}}
		var frame bytes.Buffer
		err := wire.Encode(&frame, &wire.Memory{Listing: &source.Listing{Files: slices.Repeat([]source.Entry{entry}, files)}})
		if err == nil {
			_, err = wire.Decode(frame.Bytes()[0], frame.Bytes()[wire.HeaderLength:])
		}
		if err != nil || frame.Len() > wire.MaxMessage || frame.Len() < wire.MaxMessage*4/5 {
			t.Errorf("%d paths of %d bytes take %d: %v", files, length, frame.Len(), err)
		}
	}
}

func TestAListOfTheMostFilesWithTheLongestPathsCanBeSent(t *testing.T) {
	var verdict error
	if problem := wire.CheckListing(source.MaxFiles, source.MaxFiles*1024); problem != nil {
		verdict = problem
	}
	knownissue.Expect(t, verdict)
}
