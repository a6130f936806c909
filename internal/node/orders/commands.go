package orders

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// hidden stands for a name that the reader may not see.
const hidden = "(private)"

// hubClockSlack is by how much this machine's clock may be ahead of a hub's.
const hubClockSlack = time.Hour

// Request is `kettle keep` or `kettle unkeep`.
type Request struct {
	Order wire.StandingOrder `json:"order"`
	// End ends the order in place of giving it. With Everywhere, it ends those for the same target on any other machines too.
	End        bool `json:"end,omitempty"`
	Everywhere bool `json:"everywhere,omitempty"`
	// Since takes those of an organisation's present repositories that were created within this long.
	Since time.Duration `json:"since,omitempty"`
	// Token is used on this machine alone, to check that the target exists.
	Token string `json:"token,omitempty"`

	// published is set if the target is known to be in one of the fleet's own namespaces.
	published bool
}

// Report lists some orders.
type Report struct {
	Orders []Standing `json:"orders"`
	// Unanswered are the sites that have yet to hear of a change, or are missing from a list.
	Unanswered []string `json:"unanswered,omitempty"`
	// Caveat is set if one of those has answered, but may have another side.
	Caveat string `json:"caveat,omitempty"`
}

// Standing is an order and, in a list, how far each site is with it.
type Standing struct {
	wire.StandingOrder
	Progress []wire.OrderTally `json:"progress,omitempty"`
}

// Change gives or ends an order. It returns once the voters of every site that it does not name have saved that.
func (s *Service) Change(ctx context.Context, r Request, waiting func(reason string)) (report Report, err error) {
	if err := r.Order.Check(); err != nil {
		return report, err
	}
	choose, changed := r.ended, plan.Of(ctx).Orders
	if changed == nil {
		if choose, err = s.prepare(ctx, r, waiting); err != nil {
			return report, err
		}
	}
	report.Unanswered, err = s.fleet.ChangeOrders(ctx, waiting, func(t *registry.Table) (_ []registry.Order, err error) {
		changed, err = choose(t)
		return changed, err
	})
	if err != nil {
		return report, err
	}
	for _, o := range changed {
		report.Orders = append(report.Orders, Standing{StandingOrder: o.StandingOrder})
	}
	return report, nil
}

// ended returns the records that end the orders which a request means.
func (r Request) ended(t *registry.Table) (ends []registry.Order, _ error) {
	meant := r.respell(registry.Order{StandingOrder: r.Order})
	for _, o := range t.Orders() {
		if plain := r.respell(o); plain.Key() == meant.Key() || r.Everywhere && plain.SameTarget(meant) {
			ends = append(ends, o.End(time.Now()))
		}
	}
	if len(ends) == 0 {
		return nil, errcode.New(errcode.FileNotFound, "this site knows of no such order for %s; `kettle keep` lists them", r.Order.Target)
	}
	return ends, nil
}

// respell gives one spelling to all orders that mean the same, for comparing them. At a hub, "latest" may be a branch.
func (r Request) respell(o registry.Order) registry.Order {
	if target := o.Single(); r.published && target.Repo != "" && source.MeansLatest(target.Revision) {
		o.Target = target.Repo
	}
	o.Hosts, o.Selector = o.Hosts.Canonical(), o.Selector.Canonical()
	return o
}

// asStanding returns a new order in the spelling of a standing one that means the same, so that it has that order's key.
func (r Request) asStanding(t *registry.Table, order registry.Order) registry.Order {
	if same, known := t.Order(order.Key()); known && !same.Ended {
		return order
	}
	meant := r.respell(order).Key()
	for _, o := range t.Orders() {
		if r.respell(o).Key() == meant {
			order.Target, order.Hosts, order.Selector = o.Target, o.Hosts, o.Selector
			break
		}
	}
	return order
}

// prepare asks the origin about a new order's target, so that a mistake shows now. It returns what makes a request's records.
func (s *Service) prepare(ctx context.Context, r Request, waiting func(reason string),
) (choose func(*registry.Table) ([]registry.Order, error), err error) {
	order := registry.Order{StandingOrder: r.Order}
	org, many := order.Organisation()
	var present []hf.Repository
	published, err := s.isPublished(ctx, order, waiting)
	switch r.published = published; {
	case r.End:
		return r.ended, err
	case err != nil, published: // A name may be kept before its first tag.
	case many:
		present, err = s.host.Repositories(ctx, org, r.Token)
		order.Dormant = time.Now().Add(-max(r.Since, source.DormantAfter))
		order.Earliest = time.Now().Add(-r.Since - hubClockSlack)
	default:
		var listing source.Listing
		listing, _, err = s.host.ResolveOrder(ctx, order.Single(), r.Token, waiting)
		order.Private = listing.Private
		if err == nil && len(source.Filter{Include: order.Include, Exclude: order.Exclude}.Choose(listing.Files)) == 0 {
			err = errcode.New(errcode.FileNotFound, "no file of %s matches --include and --exclude; patterns match whole paths", order.Target)
		}
	}
	return func(t *registry.Table) ([]registry.Order, error) {
		order := r.asStanding(t, order)
		old, known := t.Order(order.Key())
		if known && !old.Ended && old.Earliest.Before(order.Earliest) {
			order.Earliest = old.Earliest
		}
		for _, repo := range present {
			_, member := org.Member(repo.Name)
			taken := known && !old.Ended && !old.Skipped.Has(repo.Name) || r.Since > 0 && time.Since(repo.Created) <= r.Since
			if member && !taken {
				order.Skipped = order.Skipped.With(repo.Name)
			}
		}
		given, err := t.Give(order, time.Now())
		return []registry.Order{given}, err
	}, err
}

// isPublished reports whether an order is for something in one of the fleet's own namespaces.
func (s *Service) isPublished(ctx context.Context, o registry.Order, waiting func(reason string)) (bool, error) {
	if org, many := o.Organisation(); many {
		return s.host.OwnsName(ctx, org.Owner+"/name", waiting)
	}
	return s.host.OwnsName(ctx, o.Single().Repo, waiting)
}

// List returns the fleet's orders, after catching up with it. Private names are shown only to an operator.
func (s *Service) List(ctx context.Context, operator bool, waiting func(reason string)) (Report, error) {
	unanswered, caveat, err := s.fleet.CatchUp(ctx, waiting)
	if err != nil {
		return Report{}, err
	}
	report, err := s.Survey(ctx, operator)
	report.Caveat = caveat
	report.Unanswered = slices.Compact(slices.Sorted(slices.Values(append(unanswered, report.Unanswered...))))
	return report, err
}

// Survey is List by this node's own table. It asks each site's coordinator, and nobody if there is no order.
func (s *Service) Survey(ctx context.Context, operator bool) (Report, error) {
	report := Report{Orders: []Standing{}}
	goals, _ := s.goals(func(registry.Order) bool { return true })
	if len(goals) == 0 {
		return report, nil
	}
	reply, unanswered, err := s.fleet.CallOrders(ctx, s.cfg.Self.Addr, wire.OrderCall{Reach: wire.ReachFleet, Tally: true})
	report.Unanswered = unanswered
	slices.SortFunc(reply.Tallies, func(a, b wire.OrderTally) int { return cmp.Compare(a.Site, b.Site) })
	for _, g := range goals {
		key, standing := g.order.Key(), Standing{StandingOrder: g.order.StandingOrder}
		standing.Progress = slices.DeleteFunc(slices.Clone(reply.Tallies), func(t wire.OrderTally) bool { return t.Key != key })
		if _, many := g.order.Organisation(); !operator && (many || g.private()) { // Any organisation may have private repositories.
			standing.hideReasons()
			if !many {
				standing.Target, standing.Include, standing.Exclude = hidden, nil, nil
			}
		}
		report.Orders = append(report.Orders, standing)
	}
	return report, err
}

// hideReasons removes the texts that may name a repository or a file.
func (s Standing) hideReasons() {
	for i := range s.Progress {
		tally := &s.Progress[i]
		if tally.Trouble != "" {
			tally.Trouble = askOperator
		}
		for j := range tally.Behind {
			if m := &tally.Behind[j]; m.Why != "" && m.Phase < wire.Silent {
				m.Why = askOperator
			}
		}
	}
}

const askOperator = "`sudo kettle keep` says why"

// Machines spells an order's choice of machines as the flags that make it.
func Machines(o wire.StandingOrder) string {
	var flags []string
	add := func(name string, values []string) {
		if len(values) > 0 {
			flags = append(flags, name+" "+strings.Join(values, ","))
		}
	}
	add("--site", o.Sites)
	add("--label", o.Selector)
	add("--host", o.Hosts)
	return cmp.Or(strings.Join(flags, " "), "--all")
}
