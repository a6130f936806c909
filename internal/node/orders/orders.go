// Package orders carries out the standing orders of `kettle keep`.
//
// An order is a record in the site's table, which every machine follows. Each works out from its own copy what it should have,
// and gets that. So nobody hands out work, and a machine that is new, wiped or relabelled needs no special care.
//
//	commands.go  giving, ending and listing orders
//	copies.go    which versions this machine keeps, by way of package keep
//	pursue.go    choosing which version to get next, and which stand in for it
//	stored.go    remembering that across restarts
//	scout.go     asking the origin for new versions, once for the site
//	news.go      waiting for a new version, for `kettle watch`
//	reports.go   telling the coordinator how far this machine is, and adding that up there
package orders

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"log/slog"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config is a service's settings.
type Config struct {
	Site string
	// Self has the machine's address, name and labels.
	Self wire.MachineInfo
	// Keeper keeps the ordered copies.
	Keeper *keep.Keeper
	Log    *slog.Logger
	// Follow, if set, has the machine take some files of a target's next version during its publish, until stop is called.
	Follow func(source.Target, source.Filter) (stop func())
}

// Fleet is the site's table, and the way to other nodes. It is a [names.Service].
type Fleet interface {
	Read(f func(*registry.Table)) (changed <-chan struct{})
	Learn(records ...[]byte)
	CatchUp(ctx context.Context, waiting func(reason string)) (unanswered []string, caveat string, _ error)
	Refresh(ctx context.Context, name string) (unanswered []string, caveat string)
	ChangeOrders(ctx context.Context, waiting func(reason string), choose func(*registry.Table) ([]registry.Order, error),
	) (unanswered []string, _ error)
	CallOrders(ctx context.Context, member wire.Addr, call wire.OrderCall) (_ wire.OrderReply, unanswered []string, _ error)
}

// Host is the node that a service belongs to. Its methods are safe for concurrent use. An empty token stands for the daemon's own.
type Host interface {
	// OwnsName reports whether a repository is in one of the fleet's own namespaces.
	OwnsName(ctx context.Context, repo string, waiting func(reason string)) (bool, error)
	// ResolveOrder returns what a target means now.
	ResolveOrder(ctx context.Context, target source.Target, token string, waiting func(reason string),
	) (_ source.Listing, remembered bool, _ error)
	// Repositories asks the hub for those of an organisation's owner.
	Repositories(ctx context.Context, org source.Organisation, token string) ([]hf.Repository, error)
	// Get lists the files that a task chooses, and passes them to secure, with the way to fetch them. It may do that again with
	// another token.
	Get(ctx context.Context, task Task, waiting func(reason string), secure Secure) error
	// Drained reports whether the machine is being retired.
	Drained() bool
	// Lasting returns the members that are not marked as spot. Only a coordinator knows them.
	Lasting(ctx context.Context) ([]wire.Addr, error)
	// Members returns the members of the site that are not dead. Only a coordinator knows them.
	Members(ctx context.Context) ([]wire.Member, error)
	// SetOrders replaces that part of this member's status. It does not block.
	SetOrders(wire.OrderStatus)
}

// Task is some files of one version.
type Task struct {
	registry.Wanted
	Filter source.Filter
}

// Outlasts reports whether the task's copy of a listing may come to be the last one; see [inventory.Release.ByIdentifier].
func (t Task) Outlasts(listing source.Listing) bool { return t.record(listing, nil).byIdentifier() }

// Secure returns once the store has some files of a listing, and shares none.
type Secure func(listing source.Listing, files []source.Entry, fetch keep.Fetch) error

// Service is one node's part in standing orders. It is safe for concurrent use.
type Service struct {
	cfg    Config
	fleet  Fleet
	host   Host
	copies *copies
	scouts *scouts
	// news has a value when there may be something to report, and moved when the coordinator has changed.
	news, moved chan struct{}

	mu   sync.Mutex // guards site
	site site
}

// site is what the membership last said.
type site struct {
	coordinator wire.Addr
	size        int
}

// Open reads what the disk says. From then on the keeper protects what the orders cover. Run must follow.
func Open(cfg Config, fleet Fleet, host Host) *Service {
	s := &Service{cfg: cfg, fleet: fleet, host: host, news: make(chan struct{}, 1), moved: make(chan struct{}, 1)}
	s.copies, s.scouts = openCopies(s), newScouts(s)
	return s
}

// Run serves until ctx ends.
func (s *Service) Run(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { s.copies.run(ctx) })
	workers.Go(func() { s.scouts.run(ctx) })
	s.report(ctx)
	workers.Wait()
}

// Observe takes the site's coordinator, which is unset while there is none, and its number of members. It does not block.
func (s *Service) Observe(coordinator wire.Addr, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.site.size = size; coordinator != s.site.coordinator {
		s.site.coordinator = coordinator
		signal(s.moved)
	}
}

func (s *Service) observed() site {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.site
}

// Serve answers a call from this node or another.
func (s *Service) Serve(ctx context.Context, call wire.OrderCall) (reply wire.OrderReply, err error) {
	switch {
	case call.Look != 0:
		reply = s.scouts.serveLook(ctx, call.Look)
	case call.Tally:
		reply.Tallies, err = s.tally(ctx)
	case call.Holders != 0:
		reply.Holders, err = s.holders(ctx, call.Holders)
	case call.Vouch != 0:
		reply = s.copies.vouch(call.Vouch, call.Waited)
	default:
		err = errcode.New(errcode.Invalid, "%s does not know this request; upgrade it", s.cfg.Self.Addr)
	}
	return reply, err
}

// standing returns the orders in this node's table.
func (s *Service) standing() (orders []registry.Order, changed <-chan struct{}) {
	changed = s.fleet.Read(func(t *registry.Table) { orders = t.Orders() })
	return orders, changed
}

// goal is what one order asks of this site's machines now.
type goal struct {
	order registry.Order
	tasks []Task
	// looked is [registry.Table.Looked].
	looked func(name string) bool
	// unclear is [registry.Table.Unclear].
	unclear error
}

// goals returns those of the orders that pass a test.
func (s *Service) goals(test func(registry.Order) bool) (goals []goal, changed <-chan struct{}) {
	changed = s.fleet.Read(func(t *registry.Table) {
		for _, o := range t.Orders() {
			if !test(o) {
				continue
			}
			g := goal{order: o, looked: t.Looked(s.cfg.Site, o), unclear: t.Unclear(o)}
			for _, w := range t.Wanted(s.cfg.Site, o) {
				g.tasks = append(g.tasks, Task{w, source.Filter{Include: o.Include, Exclude: o.Exclude}})
			}
			goals = append(goals, g)
		}
	})
	return goals, changed
}

// id names one of the goal's tasks, alike on every machine.
func (g goal) id(t Task) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%d %q %q %q %q", g.order.Key(), t.Target, t.Commit, t.Filter.Include, t.Filter.Exclude))
	return binary.BigEndian.Uint64(sum[:])
}

// digest is the value for [wire.OrderState.Goal].
func (g goal) digest() (digest uint64) {
	for _, t := range g.tasks {
		digest += g.id(t)
	}
	return digest
}

// private reports whether the names in the goal, and in any reason about it, must be kept from ordinary users.
func (g goal) private() bool {
	return g.order.Private || slices.ContainsFunc(g.tasks, func(t Task) bool { return t.Private })
}

// signal wakes the goroutine that waits on a channel with room for one value.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
