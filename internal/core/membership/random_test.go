package membership_test

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/membership"
)

var (
	firstHistory = flag.Uint64("first", 0, "the seed of the first random history")
	histories    = flag.Uint64("histories", 50, "how many random histories to try")
)

// Each history is a few starts, stops, crashes and cuts in a small site. They come in bursts, and just as members are given up.
func TestNoRandomHistoryMakesTwoQuorums(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		h := newHistory(seed)
		if err := h.run(); err != nil {
			t.Errorf("seed %d: %v, after %s", seed, err, strings.Join(h.log, "; "))
		}
	}
}

// The same, with disks that take up to four seconds for a write. A crash loses what they have not finished.
func TestNoRandomHistoryWithSlowDisksMakesTwoQuorums(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		h := newHistory(seed).withSlowDisks(seed)
		if err := h.run(); err != nil {
			t.Errorf("seed %d: %v, after %s", seed, err, strings.Join(h.log, "; "))
		}
	}
}

// The same, in a site where most rosters are abridged. Its stewards are so few that all of them are often lost, so it may
// have to wait for a majority. It must never have two.
func TestNoRandomHistoryOfALargeSiteMakesTwoQuorums(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		h := newHistoryOf(seed, 7, 10, 4)
		if seed%2 == 0 {
			h.withSlowDisks(seed)
		}
		if err := h.run(); err != nil {
			t.Errorf("seed %d: %v, after %s", seed, err, strings.Join(h.log, "; "))
		}
	}
}

// The same in a small site, while machines are drained and taken back.
func TestNoRandomHistoryWithDrainsMakesTwoQuorums(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		h := newHistory(seed)
		h.drains = true
		if err := h.run(); err != nil {
			t.Errorf("seed %d: %v, after %s", seed, err, strings.Join(h.log, "; "))
		}
	}
}

func (h *history) withSlowDisks(seed uint64) *history {
	random := rand.New(rand.NewPCG(seed, 1))
	h.slowDisks = true
	for i, n := range h.nodes {
		n.lag = time.Duration(random.IntN([]int{1, 4, 20, 80}[random.IntN(4)])) * tick
		h.note("disk %d takes %v", i, n.lag)
	}
	return h
}

type history struct {
	*network
	rand *rand.Rand
	log  []string
	// twice is how long there have been two quorums.
	twice             time.Duration
	slowDisks, drains bool
}

const shortGrace, shortDeadAfter = 4 * time.Second, 8 * time.Second

func newHistory(seed uint64) *history { return newHistoryOf(seed, 3, 5, 0) }

// newHistoryOf draws one of so many sizes from the least on. Head is as in membership.Config.
func newHistoryOf(seed uint64, least, sizes, head int) *history {
	h := &history{rand: rand.New(rand.NewPCG(seed, 0))}
	size := least + h.rand.IntN(sizes)
	order := h.rand.Perm(size)
	running := 1 + h.rand.IntN(size)
	seeds := order[:1+h.rand.IntN(min(running, 3))]
	h.network = boot(size, seeds...)
	h.majorityOnly = true
	for i, n := range h.nodes {
		n.cfg.SplitWait, n.cfg.RestartGrace, n.cfg.DeadAfter = membership.DefaultSplitWait, shortGrace, shortDeadAfter
		n.cfg.Head = head
		h.start(i)
	}
	h.kill(order[running:]...)
	h.note("boot %v of %d with seeds %v", order[:running], size, seeds)
	return h
}

func (h *history) note(format string, args ...any) {
	h.log = append(h.log, fmt.Sprintf(format, args...))
}

func (h *history) run() error {
	if err := h.wait(4 * time.Second); err != nil {
		return err
	}
	for range 3 + h.rand.IntN(8) {
		h.strike()
		if err := h.wait(h.pause()); err != nil {
			return err
		}
	}
	if err := h.wait(shortDeadAfter); err != nil {
		return err
	}
	for began := h.now; h.slowDisks && slices.ContainsFunc(h.nodes, func(n *node) bool { return !n.stopBy.IsZero() }); {
		if h.now.Sub(began) > time.Minute {
			return errors.New("a goodbye never ends")
		}
		if err := h.wait(time.Second); err != nil {
			return err
		}
	}
	h.split()
	for i, n := range h.nodes {
		if n.exited {
			h.start(i)
		}
	}
	if err := h.wait(shortDeadAfter); err != nil {
		return err
	}
	if i := slices.IndexFunc(h.nodes, func(n *node) bool { return n.exited || !n.Majority() }); i >= 0 {
		return fmt.Errorf("node %d has no majority once all are back: %s", i, h.nodes[i].Isolated())
	}
	return nil
}

func (h *history) pause() time.Duration {
	around := []time.Duration{0, 0, 0, time.Second, shortGrace - time.Second/2, shortDeadAfter - time.Second/2}
	return around[h.rand.IntN(len(around))] + time.Duration(h.rand.IntN(1+h.rand.IntN(20)))*tick
}

func (h *history) strike() {
	some := h.rand.Perm(len(h.nodes))[:1+h.rand.IntN(1+h.rand.IntN(len(h.nodes)-1))]
	within := func(n *node) bool { return slices.Contains(some, slices.Index(h.nodes, n)) }
	if h.drains && h.rand.IntN(3) == 0 {
		h.note("drain or undo %v", some)
		for _, i := range some {
			h.nodes[i].drained, h.nodes[i].keeps = !h.nodes[i].drained, 0
		}
		return
	}
	if h.slowDisks && h.rand.IntN(4) == 0 {
		h.note("restart %v behind a cut", some)
		h.kill(some...)
		h.split(some...)
		h.restart(some...)
		return
	}
	switch h.rand.IntN(9) {
	case 0, 1:
		h.note("cut %v", some)
		h.split(some...)
	case 2:
		h.note("deafen %v", some)
		h.cut = func(from, to *node) bool { return within(to) && !within(from) }
	case 3:
		h.note("kill %v", some)
		h.kill(some...)
	case 4, 5:
		h.note("stop %v", some)
		for _, i := range some {
			if !h.nodes[i].exited {
				h.nodes[i].Leave(h.now)
				h.nodes[i].stopBy = h.now.Add(4 * time.Second)
			}
		}
	case 6:
		h.note("restart %v", some)
		h.restart(some...)
	default:
		some = slices.DeleteFunc(h.rand.Perm(len(h.nodes)), func(i int) bool { return !h.nodes[i].exited || h.rand.IntN(3) == 0 })
		h.note("start %v", some)
		h.restart(some...)
	}
}

func (h *history) restart(nodes ...int) {
	for _, i := range nodes {
		h.nodes[i].stopBy = time.Time{}
		h.start(i)
	}
}

// wait lets time pass. Two quorums may overlap for as long as it takes to notice a cut, and terms keep their leases apart.
func (h *history) wait(d time.Duration) error {
	h.note("%v", d)
	for range d / tick {
		h.pass(tick)
		for _, n := range h.nodes {
			if !n.stopBy.IsZero() && n.SavingGoodbye() {
				n.stopBy = h.now.Add(4 * time.Second)
			}
			if !n.stopBy.IsZero() && h.now.After(n.stopBy) {
				n.exited, n.stopBy = true, time.Time{}
			}
			if n.exited {
				n.stopBy = time.Time{}
			}
		}
		err := h.twoQuorums()
		if h.twice += tick; err == nil {
			h.twice = 0
		} else if h.twice > 3*time.Second {
			return err
		}
	}
	return nil
}

// One machine may be lost for good, and within a moment or two the others begin to stop and start in good order.
func TestNoRandomRestartBesideALossStallsASite(t *testing.T) {
	for seed := *firstHistory; seed < *firstHistory+*histories; seed++ {
		h := newHistory(seed)
		h.restart(h.rand.Perm(len(h.nodes))...)
		h.pass(5 * time.Second)
		lost := h.rand.IntN(len(h.nodes))
		if h.rand.IntN(2) == 0 {
			h.split(lost)
		}
		h.kill(lost)
		h.note("lose %d", lost)
		err := h.wait(time.Duration(h.rand.IntN(30)) * tick)
		for rounds := 1 + h.rand.IntN(4); rounds > 0 && err == nil; rounds-- {
			some := slices.DeleteFunc(h.rand.Perm(len(h.nodes))[:1+h.rand.IntN(len(h.nodes))], func(i int) bool { return i == lost })
			staysOff := rounds == 1 && len(some) < len(h.nodes)-1 && h.rand.IntN(2) == 0
			err = h.cycle(some, !staysOff)
		}
		if err = errors.Join(err, h.wait(12*time.Second)); slices.ContainsFunc(h.nodes, func(n *node) bool { return !n.exited && !n.Majority() }) {
			err = errors.New("there is no majority")
		}
		if err != nil {
			t.Errorf("seed %d: %v, after %s", seed, err, strings.Join(h.log, "; "))
		}
	}
}

// cycle stops some nodes in quick succession, and may start them again.
func (h *history) cycle(nodes []int, again bool) (err error) {
	gap := time.Duration(h.rand.IntN(1+h.rand.IntN(10))) * tick
	for _, i := range nodes {
		h.note("stop %d", i)
		h.nodes[i].Leave(h.now)
		h.nodes[i].stopBy = h.now.Add(4 * time.Second)
		err = errors.Join(err, h.wait(gap))
	}
	for slices.ContainsFunc(nodes, func(i int) bool { return !h.nodes[i].exited }) {
		err = errors.Join(err, h.wait(tick))
	}
	for _, i := range nodes {
		if again {
			h.note("start %d", i)
			h.restart(i)
			err = errors.Join(err, h.wait(gap))
		}
	}
	return errors.Join(err, h.wait(time.Second+h.pause()))
}
