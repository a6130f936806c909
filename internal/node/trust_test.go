package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// reactToReader answers as a holder answers a machine that reads ranges of whole pieces.
func (s seed) reactToReader(c conn, m wire.Message) {
	layout := s.key.Layout()
	piece := func(index int) []byte { return s.data[layout.Offset(index):][:layout.Length(index)] }
	switch m := m.(type) {
	case *wire.LayerRequest:
		c.send(&wire.Hashes{ID: m.ID, Hashes: s.claims, Owned: true})
	case *wire.LeafRequest:
		c.send(&wire.Hashes{ID: m.ID, Hashes: manifest.AppendLeaves(nil, piece(m.Index))})
	case *wire.Request:
		c.Write(pieceFrames(&wire.Piece{ID: m.ID, Key: m.Key, Index: m.Index}, piece(m.Index)))
	}
}

func TestAHoldersFalsePieceHashesPassNoWrongRange(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 1)
	data, key := s.content(weights.Path)
	liar, forged := s.rogue(), forge(newSeed(key, data))
	liar.listen(forged.reactToReader)
	liar.join(&wire.Report{Holdings: []wire.Holding{{Key: key, State: wire.Sealed}}}, ignore)

	n, target := s.nodes[0], must(source.ParseTarget(model))
	listing, _, err := n.Resolve(t.Context(), target, "", func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	start, end := key.Layout().Offset(2), key.Layout().Offset(3)
	var got bytes.Buffer
	eventually(t, "the range has been read", func() (read bool) { // The coordinator may have yet to take in the report.
		ctx, release := context.WithCancel(t.Context())
		defer release()
		got.Reset()
		_ = n.LendRemote(ctx, target, listing, listing.Files[0], "", func(f *ranges.File) {
			defer release()
			_, err := f.Copy(&got, start, end, func(ready <-chan struct{}) error { <-ready; return nil })
			read = err == nil
		})
		return read
	})
	var bug error
	if !bytes.Equal(got.Bytes(), data[start:end]) {
		bug = errors.New("wrong bytes were given for a range of a file with a true digest")
	}
	knownissue.Expect(t, bug)
}

func TestACopyOfAHistoryUnderTheSameNameBringsNoFiles(t *testing.T) {
	t.Parallel()
	heir := privateRepo(model)
	n := startSite(t, hub.Config{Repos: []hub.Repo{heir}}, 1).nodes[0]
	pullAll([]*testNode{n}, model, "guest")
	heir.Tokens = []string{"heir"}
	n.moveTo(heir) // It has the same commit, but not the file's bytes.
	var bug error
	if _, err := n.tryPull(t.Context(), model, "heir"); err == nil {
		bug = errors.New("the new repository's token got the old one's file")
	} else if !errcode.Is(err, errcode.Denied) {
		t.Fatal(err)
	}
	knownissue.Expect(t, bug)
}

func TestAPrivateFileThatAnotherRepositoryHasTooCostsOneCopy(t *testing.T) {
	t.Parallel()
	s := startSite(t, sharing(hub.Private, true), 1)
	pullAll(s.nodes, model, "owner")
	pullAll(s.nodes, tuned, "tuner")
	var bug error
	if sent := s.hub.Sent(siteName); sent > sharedSize*13/10 {
		bug = fmt.Errorf("the hub sent %d bytes of a file of %d", sent, sharedSize)
	}
	knownissue.Expect(t, bug)
}

func TestARestartCostsNothingThatARepositoryHasServed(t *testing.T) {
	t.Parallel()
	var d detour
	s := startBehind(t, &d, sharing(hub.Private, true), 1)
	n := s.nodes[0]
	other, marked := context.WithCancel(t.Context())
	defer marked()
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, tuned+"/resolve/") {
			marked()
			<-r.Context().Done()
			return true
		}
		last := strings.HasSuffix(r.Header.Get("Range"), fmt.Sprint("-", sharedSize-1))
		if last {
			<-r.Context().Done()
		}
		return last
	})
	_, _ = n.tryPull(other, tuned, "tuner")
	ctx, giveUp := context.WithCancel(t.Context())
	var pull sync.WaitGroup
	pull.Go(func() { _, _ = n.tryPull(ctx, model, "owner") })
	eventually(t, "half of it has come", func() bool { return n.status().Received.Origin >= sharedSize/2 })
	giveUp()
	pull.Wait()
	n.stop()
	d.set(func(http.ResponseWriter, *http.Request) bool { return false })
	n.start()
	pullAll(s.nodes, model, "owner")
	var bug error
	if sent := s.hub.Sent(siteName); sent > sharedSize*13/10 {
		bug = fmt.Errorf("the hub sent %d bytes of a file of %d", sent, sharedSize)
	}
	knownissue.Expect(t, bug)
}
