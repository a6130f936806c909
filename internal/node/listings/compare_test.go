package listings

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop/looptest"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// cutOff is a node whose coordinator gives it one turn, and is then out of reach. The loop owns it.
type cutOff struct {
	Core
	Host
	service    *Service
	hadTurn    bool
	read       int64
	askedAgain func()
}

func (*cutOff) View() core.View        { return core.View{} }
func (c *cutOff) Compared(bytes int64) { c.read += bytes }

func (c *cutOff) Send(m wire.Message) {
	switch query := m.(*wire.Compare); {
	case query.State != wire.CompareWaiting:
	case c.hadTurn:
		c.askedAgain()
	default:
		c.hadTurn = true
		c.service.Compared(&wire.CompareReply{ID: query.ID, State: wire.CompareReading, Progress: wire.CompareProgress{Begun: 1, Turn: query.ID}})
	}
}

// Its site goes on without it, so whatever it reads is read twice.
func TestAReaderThatIsCutOffStaysWithinTheSlack(t *testing.T) {
	content := make([]byte, 4<<20)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}))
	defer server.Close()
	client, err := origin.New(origin.Config{Hub: server.URL})
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	unpaced := func(_ context.Context, body io.Reader) io.Reader { return body }
	s := &Service{cfg: Config{Origin: client, Pace: unpaced}, loop: looptest.Start(t)}
	node := &cutOff{service: s, askedAgain: cancel}
	s.core, s.host = node, node

	key := source.Key{Kind: source.SHA256, Size: int64(len(content)), Digest: sha256.Sum256(content)}
	layout := key.Layout()
	hasher := manifest.NewPieceHasher(layout)
	_, _ = hasher.Write(content[:layout.PieceLength])
	err = s.compare(ctx, comparison{
		loc:   source.Location{Repo: "org/model", Commit: strings.Repeat("a", 40), Entry: source.Entry{Path: "file", Key: key}},
		layer: slices.Repeat([]manifest.Hash{hasher.Sum()}, layout.Pieces()), served: bitset.New(uint(layout.Pieces())),
		waiting: func(string) {},
	})
	_ = s.loop.Call(func() {
		if !errors.Is(err, context.Canceled) || node.read == 0 || node.read > key.Size*3/10 {
			t.Errorf("it read %d bytes of %d, and ended with %v", node.read, key.Size, err)
		}
	})
}
