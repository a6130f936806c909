package node_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// twoNames is a site whose hub also gives the model under the name renamed, until the detour is changed.
type twoNames struct {
	*testSite
	detour *detour
}

func startTwoNames(t *testing.T, r hub.Repo, nodes int) twoNames {
	r.Tokens = append(r.Tokens, "owner")
	d := &detour{}
	s := startSite(t, hub.Config{Repos: []hub.Repo{r}, Identifiers: true}, 1, d.option(t))
	for range nodes - 1 {
		s.add(func(cfg *node.Config) { cfg.Hub = s.nodes[0].cfg.Hub })
	}
	s.awaitMembers(nodes)
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.Replace(r.URL.Path, renamed, model, 1)
		return false
	})
	return twoNames{s, d}
}

func (n *testNode) pullAndSave(name string, tokens ...string) {
	for _, token := range tokens {
		must(n.tryPull(n.site.t.Context(), name, token))
	}
	n.StallCatalog()()
}

// awaitRefusal returns once the node has been refused a name, and has done all that follows from it.
func (n *testNode) awaitRefusal(name, token string) {
	t := n.site.t
	eventually(t, "the name is refused", func() bool {
		_, err := n.tryPull(t.Context(), name, token)
		return err != nil && !errcode.From(err).Passing()
	})
	eventually(t, "the refusal has been followed up", func() bool { return n.FollowUps() == 0 })
}

// refuse has the hub hide everything from one token.
func (s twoNames) refuse(token string) {
	s.detour.set(func(w http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.Replace(r.URL.Path, renamed, model, 1)
		if r.Header.Get("Authorization") == "Bearer "+token {
			r.URL.Path = strings.Replace(r.URL.Path, model, "org/unknown", 1)
		}
		return false
	})
}

// fail begins an outage, and waits until the site repeats none of the hub's answers.
func (s twoNames) fail() {
	s.detour.set(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	time.Sleep(wire.MaxAnswerAge)
}

// letsGuestIn reports whether memory gives the guest a name. The owner asks later, and has to get it.
func (n *testNode) letsGuestIn(name string) bool {
	for _, member := range n.site.nodes {
		member.StallCatalog()() // No search has to wait for a disk.
	}
	ctx, cancel := context.WithCancel(n.site.t.Context())
	defer cancel()
	guest := make(chan error)
	go func() {
		_, _, err := n.Resolve(ctx, must(source.ParseTarget(name)), "guest", func(string) {})
		guest <- err
	}()
	time.Sleep(time.Second)
	if _, err := n.tryPull(ctx, name, "owner"); err != nil {
		n.site.t.Errorf("a token that was never refused: %v", err)
	}
	time.AfterFunc(3*time.Second, cancel)
	return <-guest == nil
}

func TestARefusalCountsUnderAFormerNameWhoseMachineWasOff(t *testing.T) {
	t.Parallel()
	for name, off := range map[string][]int{"that of the former name": {1}, "that of the refused name": {2}, "both": {1, 2}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startTwoNames(t, privateRepo(model), 3)
			s.nodes[1].pullAndSave(model, "guest", "owner")
			s.nodes[2].pullAndSave(renamed, "guest")
			for _, i := range off {
				s.nodes[i].stop()
			}
			s.refuse("guest")
			s.nodes[0].awaitRefusal(renamed, "guest")
			for _, i := range off {
				s.nodes[i].start()
			}
			s.awaitMembers(3)
			s.fail()
			if s.nodes[1].letsGuestIn(model) {
				t.Error("the outage let the token in by the other name")
			}
		})
	}
}

func TestAPublicRepositoryIsClosedUnderAFormerNameWhoseMachineWasOff(t *testing.T) {
	t.Parallel()
	s := startTwoNames(t, repo(config).Repos[0], 2)
	off := s.nodes[1]
	off.pullAndSave(renamed, "")
	off.pullAndSave(model, "")
	off.stop()
	s.hub.SetAccess(model, hub.Private)
	s.nodes[0].awaitRefusal(model, "")
	off.start()
	s.awaitMembers(2)
	s.fail()
	var bug error
	if _, err := off.tryPull(t.Context(), renamed, ""); err == nil {
		bug = errors.New("the outage served the repository by its other name")
	}
	knownissue.Expect(t, bug)
}

// No machine has pulled the model by that name, but the hub has described it so.
func TestARefusalCountsUnderTheNameThatTheHubGaveARepository(t *testing.T) {
	t.Parallel()
	s := startTwoNames(t, privateRepo(model), 1)
	n := s.nodes[0]
	n.pullAndSave(renamed, "guest", "owner")
	s.refuse("guest")
	n.awaitRefusal(model, "guest")
	s.fail()
	if n.letsGuestIn(renamed) {
		t.Error("the outage let the token in by the other name")
	}
}

func TestARefusalCountsUnderANameThatNoMachineHasSeen(t *testing.T) {
	t.Parallel()
	s := startTwoNames(t, privateRepo(model), 1)
	n := s.nodes[0]
	n.pullAndSave(model, "guest", "owner")
	s.refuse("guest")
	n.awaitRefusal(renamed, "guest")
	s.fail()
	var bug error
	if _, err := n.tryPull(t.Context(), model, "guest"); err == nil {
		bug = errors.New("the outage let the token in by the other name")
	}
	knownissue.Expect(t, bug)
}

func TestAFormerNameThatIsGivenUpClosesNoPrivateOne(t *testing.T) {
	t.Parallel()
	testGivenUp(t, privateRepo(model), "guest")
}

func TestAFormerNameThatWasPulledLastAndGivenUpClosesNoPublicOne(t *testing.T) {
	t.Parallel()
	testGivenUp(t, repo(config).Repos[0], "")
}

// testGivenUp has a machine that has pulled nothing ask for the name, and be off in the outage.
func testGivenUp(t *testing.T, r hub.Repo, token string) {
	s := startTwoNames(t, r, 3)
	s.nodes[1].pullAndSave(model, token)
	time.Sleep(2 * time.Second) // The hub tells the time in whole seconds.
	s.nodes[1].pullAndSave(renamed, token)
	s.detour.set(func(http.ResponseWriter, *http.Request) bool { return false })
	eventually(t, "the present name is open after a refusal", func() bool { // A busy node may miss a question.
		s.nodes[2].awaitRefusal(renamed, token)
		s.nodes[1].StallCatalog()()
		return s.nodes[1].Recalls(must(source.ParseTarget(model)), token)
	})
	s.nodes[2].stop()
	s.fail()
	if p, err := s.nodes[0].tryPull(t.Context(), model, token); err != nil || !p.remembered {
		t.Errorf("memory no longer gives the repository by its present name: %v", err)
	}
	if s.nodes[1].Recalls(must(source.ParseTarget(renamed)), token) {
		t.Error("memory offers it by the name that was refused")
	}
}

func TestTheRefusalOfAnotherNameIsReportedToo(t *testing.T) {
	t.Parallel()
	s := startTwoNames(t, repo(config).Repos[0], 1)
	n := s.nodes[0]
	n.pullAndSave(renamed, "")
	time.Sleep(2 * time.Second) // The hub tells the time in whole seconds.
	n.pullAndSave(model, "")
	s.hub.SetAccess(model, hub.Private)
	eventually(t, "the present name is closed", func() bool {
		n.awaitRefusal(renamed, "")
		return !n.Recalls(must(source.ParseTarget(model)), "")
	})
}

func TestTwoNamesThatAreGivenUpCloseNoThird(t *testing.T) {
	t.Parallel()
	const oldest = "org/oldest" // It is asked about after the present one.
	s := startTwoNames(t, privateRepo(model), 1)
	n := s.nodes[0]
	s.detour.set(func(_ http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.NewReplacer(renamed, model, oldest, model).Replace(r.URL.Path)
		return false
	})
	for _, name := range []string{oldest, renamed, model} {
		n.pullAndSave(name, "guest")
	}
	s.detour.set(func(http.ResponseWriter, *http.Request) bool { return false })
	eventually(t, "only the present name is open", func() bool {
		n.awaitRefusal(renamed, "guest")
		return n.Recalls(must(source.ParseTarget(model)), "guest") && !n.Recalls(must(source.ParseTarget(oldest)), "guest")
	})
}

// guestWaits returns an error if the guest, who has never lost access, waits in an outage.
func (s twoNames) guestWaits() error {
	if s.fail(); !s.nodes[0].letsGuestIn(model) {
		return errors.New("memory does not give the guest what it has had")
	}
	return nil
}

func TestARefusalOfANameThatDidNotExistYetClosesNothing(t *testing.T) {
	t.Parallel()
	s := startTwoNames(t, privateRepo(model), 1)
	n, rename := s.nodes[0], *s.detour.handler.Load()
	s.detour.set(func(http.ResponseWriter, *http.Request) bool { return false })
	n.pullAndSave(model, "guest", "owner")
	n.awaitRefusal(renamed, "guest")
	s.detour.set(rename)
	n.pullAndSave(renamed, "owner")
	knownissue.Expect(t, s.guestWaits())
}

func TestARefusalThatOneMachineHearsLateClosesNoNameThatTheHubHasConfirmed(t *testing.T) {
	t.Parallel()
	s := startTwoNames(t, privateRepo(model), 2)
	n := s.nodes[0]
	n.pullAndSave(renamed, "guest")
	n.pullAndSave(model, "guest", "owner")
	s.detour.set(func(http.ResponseWriter, *http.Request) bool { return false })
	n.awaitRefusal(renamed, "guest")
	s.nodes[1].HearRefusal(must(source.ParseTarget(renamed)), "guest") // It has been paused.
	knownissue.Expect(t, s.guestWaits())
}

func TestANameThatHasPassedToAnotherRepositoryClosesNothing(t *testing.T) {
	t.Parallel()
	const heir = "org/heir"
	d := &detour{}
	s := twoNames{startSite(t, hub.Config{Repos: []hub.Repo{privateRepo(model), privateRepo(heir)}, Identifiers: true}, 1, d.option(t)), d}
	n := s.nodes[0]
	other := s.add(func(cfg *node.Config) { cfg.Hub = n.cfg.Hub })
	s.awaitMembers(2)
	leadTo := func(name string) {
		d.set(func(_ http.ResponseWriter, r *http.Request) bool {
			r.URL.Path = strings.Replace(r.URL.Path, renamed, name, 1)
			return false
		})
	}
	leadTo(model)
	other.pullAndSave(renamed, "guest")
	other.pullAndSave(model, "guest")
	other.stop()
	leadTo(heir)
	time.Sleep(wire.MaxAnswerAge)
	n.pullAndSave(renamed, "guest")
	leadTo("org/unknown")
	n.awaitRefusal(renamed, "guest")
	other.start()
	s.awaitMembers(2)
	s.fail()
	if _, err := other.tryPull(t.Context(), model, "guest"); err != nil {
		t.Error(err)
	}
}
