package names

import (
	"context"
	"log/slog"
	"net/netip"
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// pair is a site of two services, joined in memory. Every file is at hand at once.
type pair struct {
	Host
	registrar, member *Service
	// onRequest sees each request before it is served.
	onRequest func(*wire.NameRequest)
}

func newPair(t *testing.T) *pair {
	p := &pair{onRequest: func(*wire.NameRequest) {}}
	roster := []wire.Addr{netip.MustParseAddrPort("127.0.0.1:1"), netip.MustParseAddrPort("127.0.0.1:2")}
	open := func(self wire.Addr) *Service {
		s, err := Open(Config{
			Data: t.TempDir(), Site: "here", Self: self, Namespaces: []string{"team"}, Log: slog.New(slog.DiscardHandler),
			Seeds: func() []wire.Addr { return nil }, Remotes: func() map[string][]wire.Addr { return nil },
		}, p)
		if err != nil {
			t.Fatal(err)
		}
		s.Observe(Site{Coordinator: roster[0], Majority: true, Roster: roster})
		t.Cleanup(func() { s.Run(t.Context()) }) // The context has ended by then, so this stops the service.
		return s
	}
	p.registrar, p.member = open(roster[0]), open(roster[1])
	return p
}

func (p *pair) Dial(to wire.Addr, _ string, _ wire.Purpose) wire.Link {
	out := &pipe{pair: p, to: p.registrar}
	out.back = &pipe{pair: p, to: p.member, back: out}
	if to == p.member.cfg.Self {
		return out.back
	}
	return out
}

func (*pair) Secure(context.Context, []source.Entry, func()) (func() bool, error) {
	return func() bool { return true }, nil
}
func (*pair) Files(wire.Binding) []source.Entry     { return nil }
func (*pair) Discard(context.Context, wire.Binding) {}
func (*pair) Has([]source.Entry) bool               { return true }
func (*pair) Capacity() int64                       { return 1 << 30 }

// pipe is one end of a link.
type pipe struct {
	wire.Link
	*pair
	to   *Service
	back *pipe
}

func (p *pipe) Send(m wire.Message) {
	go func() {
		if request, ok := m.(*wire.NameRequest); ok {
			p.onRequest(request)
		}
		p.to.Received(p.back, m)
	}()
}
func (*pipe) Delivery() wire.Delivery { return wire.Delivery{} }
func (*pipe) Close()                  {}

var (
	target  = source.Target{Repo: "team/policy", Revision: "v1"}
	files   = []source.Entry{{Path: "w", Key: source.Key{Kind: source.SHA256, Size: 1}, Root: manifest.Hash{1}}}
	release = wire.Binding{
		Name: target.Repo, Tag: target.Revision, ID: manifest.FileID(1, manifest.Hash{}, manifest.Hash{1}),
		Sum: source.Listing{Files: files}.Sum(), Sequence: 1, Generation: 2,
	}
)

// Nothing saves in the background here, as on a node that is busy removing files.
func TestAConfirmedUnpublishIsOnTheOtherNodesDisk(t *testing.T) {
	for _, fromRegistrar := range []bool{true, false} {
		p := newPair(t)
		from, other := p.member, p.registrar
		if fromRegistrar {
			from, other = other, from
		}
		from.learn(release)
		if _, err := from.Unpublish(t.Context(), target, func(string) {}); err != nil {
			t.Fatal(err)
		}
		if saved, err := other.folder.Bindings(); !slices.Contains(saved, registry.Unpublished(release)) {
			t.Errorf("%s has saved %#v (%v)", other.cfg.Self, saved, err)
		}
	}
}

// The registrar hears of an unpublish in the middle of a publish. That ends an earlier publish, and this one if it is bound.
func TestAPublishSucceedsOnlyIfItsTagIsLive(t *testing.T) {
	for name, c := range map[string]struct {
		when func(*wire.NameRequest) bool
		live bool
	}{
		"before the tag is bound": {func(r *wire.NameRequest) bool { return r.Bind != nil }, true},
		"in the last step": {
			func(r *wire.NameRequest) bool { return r.Sync != nil && r.Sync.Spread && r.Hops > 0 }, false,
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			p.onRequest = func(r *wire.NameRequest) {
				if c.when(r) {
					ended := []wire.Binding{registry.Unpublished(release)}
					p.registrar.read(func(t *registry.Table) { ended = append(ended, t.Unpublish(release.Name, release.Tag)...) })
					p.registrar.learn(ended...)
				}
			}
			p.registrar.spawn(p.registrar.copies.maintain)
			p.member.spawn(p.member.copies.maintain)
			_, err := p.member.Publish(t.Context(), target, release.ID, files, func(string) {})
			b, _ := p.registrar.binding(registry.Key(release))
			if b.Live() != c.live || c.live && err != nil || !c.live && !errcode.Is(err, errcode.RevisionNotFound) {
				t.Errorf("the publish ended with %v, and the generation is %d", err, b.Generation)
			}
		})
	}
}

// The other side of a split has published the tag again and unpublished it, any number of times.
func TestAnUnpublishEndsOnlyThePublishesThatItHasSeen(t *testing.T) {
	here, there := newPair(t), newPair(t)
	for _, p := range []*pair{here, there} {
		p.registrar.spawn(p.registrar.copies.maintain)
		p.member.spawn(p.member.copies.maintain)
		p.registrar.learn(release)
		if _, err := p.member.Publish(t.Context(), target, release.ID, files, func(string) {}); err != nil {
			t.Fatal(err)
		}
	}
	unpublishAndHeal := func(from, to *Service) (live bool) {
		if _, err := from.Unpublish(t.Context(), target, func(string) {}); err != nil {
			t.Fatal(err)
		}
		saved, _ := from.folder.Bindings()
		to.learn(saved...)
		b, _ := to.binding(registry.Key(release))
		return b.Live()
	}
	if !unpublishAndHeal(there.member, here.member) {
		t.Error("an unpublish has ended a publish that it never saw")
	}
	if unpublishAndHeal(here.member, there.member) {
		t.Error("the tag has outlived an unpublish that saw every publish")
	}
}

func (*pair) CouldKeep(context.Context, []source.Key) error { return nil }
