package node_test

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.uber.org/goleak"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/busy"
)

func TestMain(m *testing.M) {
	flag.Set("test.parallel", "16") // The tests wait on the protocol's timers, not on the CPU.
	goleak.VerifyTestMain(m)
}

const (
	siteName = "a"
	model    = "org/model"
	mib      = 1 << 20
	// patience only ends a test that hangs. No test measures speed with it. It must
	// not exceed the default DeadAfter, or a pull could pass by waiting a rogue out.
	patience = time.Minute
)

// testSite is a hub, and real nodes on loopback that share it.
type testSite struct {
	t     *testing.T
	hub   *hub.Hub
	key   auth.Key
	nodes []*testNode
	// laborious renews a pull's patience with each file, for a test without faults
	// that is mostly work, and would otherwise measure the machine.
	laborious bool
	// waited is set once a pull has fetched for a second, which is the least that a site waits before it spends slack.
	waited atomic.Bool
	// machine is watched from the first pull on.
	machine  *busy.Watch
	watching sync.Once
}

type testNode struct {
	*node.Node
	site *testSite
	cfg  node.Config
	stop func()
}

func repo(files ...hub.File) hub.Config {
	return hub.Config{Repos: []hub.Repo{{Name: model, Files: files}}}
}

// startSite returns once the nodes have found each other. The first coordinates.
func startSite(t *testing.T, content hub.Config, nodes int, options ...func(*node.Config)) *testSite {
	t.Helper()
	if content.Sites == nil {
		content.Sites = []hub.Site{{Name: siteName}}
	}
	s := &testSite{t: t, hub: must(hub.Start(content)), key: auth.NewKey()}
	t.Cleanup(s.hub.Close)
	for range nodes {
		s.add(options...)
	}
	s.awaitMembers(nodes)
	return s
}

func (s *testSite) add(options ...func(*node.Config)) *testNode {
	n := &testNode{site: s, cfg: node.Config{
		Data: s.t.TempDir(), Site: siteName, Listen: freeAddr(), Key: s.key, Hub: s.hub.URL(siteName),
	}}
	s.nodes = append(s.nodes, n)
	n.cfg.Join = []wire.Addr{s.nodes[0].cfg.Listen}
	n.cfg.Log = slog.New(slog.NewTextHandler(s.t.Output(), nil)).With("node", n.cfg.Listen)
	for _, option := range options {
		option(&n.cfg)
	}
	n.start()
	return n
}

func (n *testNode) start() {
	running := must(node.Open(n.cfg))
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- running.Run(ctx) }()
	n.Node, n.stop = running, sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			n.site.t.Errorf("stopping %s: %v", n.cfg.Listen, err)
		}
	})
	n.site.t.Cleanup(n.stop)
}

// freeAddr picks an IP of its own where loopback has many, so that no other test
// takes the port before it is bound again.
func freeAddr() wire.Addr {
	listener, err := net.Listen("tcp", fmt.Sprintf("127.%d.%d.%d:0", 200+rand.N(50), rand.N(250), 2+rand.N(250)))
	if err != nil {
		listener = must(net.Listen("tcp", "127.0.0.1:0"))
	}
	defer listener.Close()
	return netip.MustParseAddrPort(listener.Addr().String())
}

func (n *testNode) status() status.Node { return must(n.Status(context.Background())) }

func (n *testNode) warns(text string) bool {
	return slices.ContainsFunc(n.status().Warnings, func(w string) bool { return strings.Contains(w, text) })
}

// awaitMembers also founds a site that has a namespace.
func (s *testSite) awaitMembers(count int) {
	s.t.Helper()
	for _, n := range s.nodes {
		eventually(s.t, fmt.Sprintf("%s sees %d members", n.cfg.Listen, count), func() bool {
			view := n.status()
			return view.Members == count && view.Coordinator != ""
		})
	}
	if len(s.nodes) > 0 && len(s.nodes[0].cfg.Namespaces) > 0 {
		must(s.nodes[0].Init(s.t.Context(), func(string) {}))
	}
}

func (s *testSite) wantOriginBytes(want int64) {
	s.t.Helper()
	if got := s.hub.Sent(siteName); got != want {
		s.t.Errorf("the origin sent %d bytes, want %d", got, want)
	}
}

// excused returns what leases have fetched of a file beyond some whole copies, if the site was right to spend that: a pull has
// waited, the machine was measured to be busy, the nodes have receipts for what they stored twice, and the origin bound holds.
func (s *testSite) excused(path string, copies int64) int64 {
	_, key := s.content(path)
	extra := -copies * key.Size
	for _, r := range s.hub.Log().Responses {
		end := r.Offset + r.Length // A lease ends where a piece does, and a proof's sample does not.
		if r.File == key.Digest.String() && (end%key.Layout().PieceLength == 0 || end == key.Size) {
			extra += r.Sent
		}
	}
	if extra <= 0 {
		return 0
	}
	s.t.Logf("%d bytes were fetched again; the machine's longest delay was %v", extra, s.machine.Longest())
	if !s.waited.Load() || !s.machine.HeldUp() || extra > key.Size*3/10 {
		return 0
	}
	eventually(s.t, "every piece that was stored twice is charged to the slack", func() bool {
		var stored, charged int64
		for _, n := range s.nodes {
			stored += n.status().Received.Origin
			charged = max(charged, state.ReadReceipts(vfs.OS{}, n.cfg.Data)[key])
		}
		return stored <= s.hub.Sent(siteName)-extra+charged
	})
	return extra
}

// content returns the true bytes of a file of the model, and its key if it is in LFS.
func (s *testSite) content(path string) ([]byte, source.Key) {
	for _, f := range slices.Backward(s.hub.Versions(model, hub.DefaultBranch)) {
		for _, e := range f.Files {
			if e.Path == path {
				data := must(io.ReadAll(s.hub.Open(e.SHA256)))
				return data, source.Key{Kind: source.SHA256, Digest: sha256.Sum256(data), Size: int64(len(data))}
			}
		}
	}
	panic("the hub has no " + path)
}

// pulled is what a pull delivered.
type pulled struct {
	listing    source.Listing
	remembered bool
	ids        map[string]manifest.Hash
	sums       map[string]string
}

func (n *testNode) tryPull(ctx context.Context, text, token string) (p pulled, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := time.AfterFunc(patience, cancel)
	defer func() {
		if !deadline.Stop() {
			err = fmt.Errorf("no end within %s: %w", patience, context.DeadlineExceeded)
		}
	}()
	target := must(source.ParseTarget(text))
	if p.listing, p.remembered, err = n.Resolve(ctx, target, token, func(string) {}); err != nil {
		return p, err
	}
	defer time.AfterFunc(time.Second, func() { n.site.waited.Store(true) }).Stop()
	n.site.watching.Do(func() { n.site.machine = busy.Start(n.site.t) })
	p.ids, p.sums = map[string]manifest.Hash{}, map[string]string{}
	return p, n.Fetch(ctx, target, p.listing, p.listing.Files, token, func(status.File) {},
		func(e source.Entry, r storage.Record, path string) error {
			if n.site.laborious {
				deadline.Reset(patience)
			}
			file, err := n.OpenSealed(path)
			if err != nil {
				return err
			}
			defer file.Close()
			// The pull waits for this call, and under the race detector io.ReadAll takes ten times as long.
			sum := sha256.New()
			_, err = io.Copy(sum, file)
			p.ids[e.Path], p.sums[e.Path] = r.ID, hex.EncodeToString(sum.Sum(nil))
			return err
		})
}

// pull fails the test unless it gets the given number of files, each with bytes
// that the hub has offered under its path. Any goroutine may call it.
func (n *testNode) pull(target string, files int) pulled {
	t := n.site.t
	t.Helper()
	p, err := n.tryPull(t.Context(), target, "")
	if err != nil || len(p.sums) != files {
		t.Errorf("%s pulled %d of %d files of %s: %v", n.cfg.Listen, len(p.sums), files, target, err)
	}
	for path, sum := range p.sums {
		if n.site.hub.Open(sum) == nil {
			t.Errorf("%s delivered bytes for %s that the origin never had", n.cfg.Listen, path)
		}
	}
	return p
}

// pullTogether pulls on several nodes at once, and checks that they agree.
func pullTogether(nodes []*testNode, target string, files int) pulled {
	t := nodes[0].site.t
	t.Helper()
	results := make([]pulled, len(nodes))
	var pulls sync.WaitGroup
	for i, n := range nodes {
		pulls.Go(func() { results[i] = n.pull(target, files) })
	}
	pulls.Wait()
	for _, p := range results[1:] {
		if fmt.Sprint(p.ids) != fmt.Sprint(results[0].ids) {
			t.Errorf("nodes disagree on identifiers:\n%v\n%v", p.ids, results[0].ids)
		}
	}
	if t.Failed() {
		t.FailNow()
	}
	return results[0]
}

// pullInBackground returns the pull's outcome, and a way to cancel it.
func (n *testNode) pullInBackground(target string) (outcome <-chan error, cancel func()) {
	ctx, cancel := context.WithCancel(n.site.t.Context())
	done := make(chan error, 1)
	go func() {
		_, err := n.tryPull(ctx, target, "")
		done <- err
	}()
	return done, cancel
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
