package registry

import (
	"strings"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Upcoming is the record of the last publish that has begun under a name, so that machines can fetch its files early. It is a
// register, and says nothing of whether the publish has succeeded.
type Upcoming struct {
	Binding    wire.Binding `json:"binding"`
	Publisher  wire.Addr    `json:"publisher"`
	Site       string       `json:"site"`
	Generation uint64       `json:"generation"`
}

// LastUpcoming returns that of a name, or zero.
func (t *Table) LastUpcoming(name string) Upcoming { return t.upcoming[strings.ToLower(name)] }

// Unbound returns those whose tags have not been bound to them, in no order.
func (t *Table) Unbound() (unbound []Upcoming) {
	for _, u := range t.upcoming {
		if len(t.publishes(Key(u.Binding))) == 0 {
			unbound = append(unbound, u)
		}
	}
	return unbound
}

// OnlyUpcoming returns one whose files have a sum, unless some binding has that too.
func (t *Table) OnlyUpcoming(sum manifest.Hash) (_ Upcoming, ok bool) {
	for _, u := range t.upcoming {
		if u.Binding.Sum == sum && len(t.bySum[sum]) == 0 {
			return u, true
		}
	}
	return Upcoming{}, false
}
