package names

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Namespaces are not in the voters' table, because every pull from the hub has to know them, and must not need the voters.

// Greeted is closed once the node has asked the fleet for its namespaces. Until then a false from Owns means nothing.
func (s *Service) Greeted() <-chan struct{} { return s.greeted }

func (s *Service) informed() bool {
	select {
	case <-s.greeted:
		return true
	default:
		return false
	}
}

// Owns reports whether a repository's name is in one of the fleet's namespaces, so that the hub must not be asked about
// it. A namespace in which anything was ever published stays the fleet's for good.
func (s *Service) Owns(repo string) bool {
	namespace := source.Namespace(repo)
	return slices.ContainsFunc(s.namespaces(), func(n wire.Namespace) bool { return n.Name == namespace })
}

// inUse reports whether the fleet is known to have any namespace.
func (s *Service) inUse() bool { return len(s.namespaces()) > 0 }

// tick returns d, or a long time in a fleet without namespaces, so that an idle node is not woken for nothing.
func (s *Service) tick(d time.Duration) time.Duration {
	if s.inUse() {
		return d
	}
	return namespaceLife
}

func (s *Service) namespaces() []wire.Namespace {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.namespacesLocked()
}

// namespacesLocked returns the namespaces that some node is known to list, or to have published in.
func (s *Service) namespacesLocked() (namespaces []wire.Namespace) {
	now := time.Now()
	names := slices.Clone(s.cfg.Namespaces)
	s.read(func(t *registry.Table) { names = slices.AppendSeq(names, t.Namespaces()) })
	for _, name := range names {
		s.noteListed(strings.ToLower(name), now)
	}
	maps.DeleteFunc(s.listed, func(_ string, heard time.Time) bool { return now.Sub(heard) > namespaceLife })
	for _, name := range slices.Sorted(maps.Keys(s.listed)) {
		// Add the longest time that a call can take. Otherwise two nodes could keep a removed namespace alive by repeating
		// it to each other.
		namespaces = append(namespaces, wire.Namespace{Name: name, Age: now.Sub(s.listed[name]) + callTimeout})
	}
	return namespaces
}

func (s *Service) learnNamespaces(namespaces []wire.Namespace) {
	if len(namespaces) > 0 {
		s.replica.SetInUse()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, namespace := range namespaces {
		s.noteListed(namespace.Name, time.Now().Add(-namespace.Age))
	}
}

// noteListed records when a namespace was heard of. A new one wakes the workers, which rest while there is none. The caller holds mu.
func (s *Service) noteListed(name string, heard time.Time) {
	if s.listed[name].IsZero() {
		signal(s.wake)
		signal(s.copies.wake)
		if s.own != nil {
			signal(s.own.wake)
		}
	}
	if heard.After(s.listed[name]) {
		s.listed[name] = heard
	}
}

func (s *Service) greeting() *wire.NameGreeting {
	founded := s.replica.Status().Founded
	s.mu.Lock()
	defer s.mu.Unlock()
	return &wire.NameGreeting{
		Member: s.cfg.Self, Namespaces: s.namespacesLocked(), Informed: s.informed(), Founded: founded, Notice: s.notice.Version,
	}
}

// hearGreeting takes in what another node of the site knows of the use of names.
func (s *Service) hearGreeting(from wire.NameGreeting) {
	if s.learnNamespaces(from.Namespaces); from.Founded {
		s.replica.SetInUse()
	}
	if from.Informed {
		s.greet()
	}
}

// takeNotice takes in what a coordinator has said, unasked or in answer to a greeting. It leaves out an answer that
// another notice has overtaken, since either may be the later one.
func (s *Service) takeNotice(notice wire.NameNotice, answered *wire.NameGreeting) (taken bool) {
	s.hearGreeting(wire.NameGreeting{Namespaces: notice.Namespaces, Informed: notice.Informed, Founded: notice.Founded})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.noticedIn = s.term
	overtaken := answered != nil && answered.Notice != s.notice.Version
	if notice.Version != s.notice.Version && !overtaken {
		s.notice = notice
		s.finds.want(notice.Wanted)
	}
	return notice.Version == s.notice.Version
}

// follow keeps this node's copies in its status, and greets the coordinator when that is due, until the service stops.
func (s *Service) follow() {
	var said []wire.Copy
	var greetings greetings
	for wait := time.Duration(0); pause(s.ctx, wait, s.wake); {
		if keeper := s.copies.report(); !slices.Equal(said, keeper.Copies) {
			said = keeper.Copies
			s.host.SetCopies(wire.CopyStatus{Bytes: keeper.Bytes, Copies: said})
		}
		if wait = s.greetIfDue(&greetings); len(said) > 0 { // A copy can become stalled by the mere passing of time.
			wait = min(wait, beatPause)
		}
	}
}

// greetings says when a node is to greet its coordinator.
type greetings struct {
	due   time.Time       // when to do so in any case
	term  context.Context // the latest that it has seen
	check time.Time       // when that term's coordinator should have sent its notice
}

// greetIfDue returns how long to wait before the next call. Every node greets once, to learn the namespaces. If there are any, it
// also does so often enough that they do not lapse, and when a new coordinator seems not to know of them.
func (s *Service) greetIfDue(g *greetings) (wait time.Duration) {
	addr, _, term := s.findCoordinator()
	spread := callSpacing * time.Duration(s.observed().Size+1)
	if term != g.term {
		g.term, g.check = term, time.Now().Add(beatPause+2*spread+rand.N(spread))
	}
	next := g.due
	if !s.noticed() && g.check.Before(next) {
		next = g.check
	}
	greeting := s.greeting()
	switch wait = time.Until(next); {
	case !addr.IsValid(), greeting.Informed && len(greeting.Namespaces) == 0:
		return namespaceLife
	case wait > 0 && greeting.Informed:
		return wait
	}
	brief, cancel := context.WithTimeout(s.ctx, s.greetingTimeout())
	defer cancel()
	if notice, err := call.Coordinator(brief, s.calls, greeting); err == nil && s.takeNotice(notice, greeting) && s.informed() {
		wait = namespaceLife/5 + rand.N(namespaceLife/10)
	} else { // The coordinator may think that this node has its notice.
		wait = retryPatience + rand.N(spread)
	}
	g.due = time.Now().Add(wait)
	return wait
}

// noticed reports whether the present coordinator has sent a notice.
func (s *Service) noticed() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.noticedIn == s.term
}

// greetingTimeout is longer for the first greeting, since a coordinator that has just started asks the other sites first.
func (s *Service) greetingTimeout() time.Duration {
	if s.informed() {
		return memberTimeout
	}
	return callTimeout
}
