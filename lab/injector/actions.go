package injector

import (
	"errors"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/machine"
	"github.com/kettle-swarm/kettle/lab/network"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// A lift ends a fault. It is nil for one that is over as soon as it is done.
type lift = func() error

// An action is how one kind of fault is done and recorded.
type action struct {
	kind history.FaultKind
	do   func(*blow) (lift, error)
	// passing faults are lifted at once if they are given no duration.
	passing bool
	// sampled faults first ask the victims what they hold, which the checker
	// then holds them to.
	sampled bool
}

var actions = map[scenario.Action]action{
	scenario.Kill:    {kind: history.Kill, do: each(powerOff(history.Killed)), sampled: true},
	scenario.Reboot:  {kind: history.Kill, do: each(powerOff(history.Killed)), sampled: true, passing: true},
	scenario.Stop:    {kind: history.Stop, do: each(powerOff(history.Stopped)), sampled: true},
	scenario.Restart: {kind: history.Kill, do: each(restart), sampled: true, passing: true},
	scenario.Pause:   {kind: history.Pause, do: each(pause)},
	scenario.Cancel:  {kind: history.Cancel, do: each(cancel)},

	scenario.Throttle:   {kind: history.Throttle, do: each(throttle)},
	scenario.SlowUpload: {kind: history.Throttle, do: each(throttle)},
	scenario.Cut:        {kind: history.Cut, do: cut},
	scenario.CutIn:      {kind: history.Cut, do: cut},
	scenario.CutOut:     {kind: history.Cut, do: cut},
	scenario.Split:      {kind: history.Split, do: split},
	scenario.CutSite:    {kind: history.CutSite, do: cutSite},
	scenario.CutOrigin:  {kind: history.HubFault, do: cutOrigin},

	scenario.Wipe:          {kind: history.Wipe, do: each(wipe), sampled: true, passing: true},
	scenario.OldDisk:       {kind: history.Wipe, do: each(oldDisk)},
	scenario.Rot:           {kind: history.Rot, do: each(rot), sampled: true, passing: true},
	scenario.DamageRecords: {kind: history.Rot, do: each(damageRecords), sampled: true, passing: true},
	scenario.FillDisk:      {kind: history.FillDisk, do: each(fillDisk)},
	scenario.FreezeDisk:    {kind: history.FreezeDisk, do: each(freezeDisk)},
	scenario.Edit:          {kind: history.Tamper, do: each(edit)},

	scenario.HubThrottle:    onHub(hub.Throttle),
	scenario.HubError:       onHub(hub.ServerError),
	scenario.HubStall:       onHub(hub.Stall),
	scenario.HubCutBody:     onHub(hub.CutBody),
	scenario.HubIgnoreRange: onHub(hub.IgnoreRange),
	scenario.HubErrorPage:   onHub(hub.ErrorPage),
	scenario.HubFlipBit:     onHub(hub.FlipBit),
	scenario.HubRemoveFile:  onHub(hub.RemoveFile),
	scenario.HubOutage:      onHub(hub.Outage),
	scenario.HubSlow:        onHub(hub.ChangeRate),
	scenario.HubExpireLinks: {kind: history.HubFault, do: expireLinks},
	scenario.HubChange:      {kind: history.HubFault, do: change},
}

// A hit is a blow as it falls on one machine.
type hit struct {
	*blow
	*machine.Machine
	random *rand.Rand
}

// each does an action to all victims at the same moment.
func each(do func(hit) (lift, error)) func(*blow) (lift, error) {
	return func(b *blow) (lift, error) {
		lifts, steps := make([]lift, len(b.victims)), make([]func() error, len(b.victims))
		for i, m := range b.victims {
			h := hit{b, m, rand.New(rand.NewPCG(b.random.Uint64(), 0))}
			steps[i] = func() (err error) { lifts[i], err = do(h); return err }
		}
		if err := together(steps...); err != nil || lifts[0] == nil {
			return nil, err
		}
		return func() error { return together(lifts...) }, nil
	}
}

func together(steps ...func() error) error {
	errs := make([]error, len(steps))
	var group sync.WaitGroup
	for i, step := range steps {
		group.Go(func() { errs[i] = step() })
	}
	group.Wait()
	return errors.Join(errs...)
}

func powerOff(ending history.Ending) func(hit) (lift, error) {
	return func(h hit) (lift, error) {
		h.PowerOff(ending)
		return h.Boot, nil
	}
}

func restart(h hit) (lift, error) {
	h.KillDaemon()
	return h.Boot, nil
}

func pause(h hit) (lift, error) {
	h.Pause()
	return func() error { h.Resume(); return nil }, nil
}

func cancel(h hit) (lift, error) {
	h.Cancel()
	return nil, nil
}

func throttle(h hit) (lift, error) {
	usual := h.Plan.Nodes[slices.Index(h.Machines, h.Machine)].Link
	restore := func() error { return h.Network.Limit(h.Host, network.Link(usual)) }
	return restore, h.Network.Limit(h.Host, network.Link(h.shape().Apply(usual)))
}

// shape returns what a throttle or a slow upload does to a link.
func (b *blow) shape() scenario.Shape {
	if b.Do == scenario.SlowUpload {
		return scenario.Shape{Up: b.Rate}
	}
	return b.Shape
}

func cut(b *blow) (lift, error) {
	victims, everyone := addresses(b.victims), []netip.Prefix{b.Network.Addresses().All()}
	switch b.Do {
	case scenario.CutIn:
		return b.Network.Drop(everyone, victims)
	case scenario.CutOut:
		return b.Network.Drop(victims, everyone)
	default:
		return b.separate(victims, everyone)
	}
}

func split(b *blow) (lift, error) {
	rest := slices.DeleteFunc(slices.Clone(b.Machines), func(m *machine.Machine) bool { return slices.Contains(b.victims, m) })
	return b.separate(addresses(b.victims), addresses(rest))
}

func cutSite(b *blow) (lift, error) {
	var site, others []netip.Prefix
	for i, s := range b.Plan.Sites {
		if s.Name == b.Site {
			site = append(site, b.Network.Addresses().Site(i))
		} else {
			others = append(others, b.Network.Addresses().Site(i))
		}
	}
	return b.separate(site, others)
}

func cutOrigin(b *blow) (lift, error) {
	var hubs []netip.Prefix
	for i, s := range b.Plan.Sites {
		if b.Site == "" || s.Name == b.Site {
			hubs = append(hubs, network.Only(b.Network.Addresses().Hub(i)))
		}
	}
	return b.separate(hubs, []netip.Prefix{b.Network.Addresses().All()})
}

// separate drops the packets between two sets of addresses, both ways.
func (b *blow) separate(these, those []netip.Prefix) (lift, error) {
	there, err := b.Network.Drop(these, those)
	if err != nil {
		return nil, err
	}
	back, err := b.Network.Drop(those, these)
	return func() error { return errors.Join(there(), back()) }, err
}

func addresses(machines []*machine.Machine) []netip.Prefix {
	var all []netip.Prefix
	for _, m := range machines {
		all = append(all, network.Only(m.Node.Listen.Addr()))
	}
	return all
}

func onHub(kind hub.FaultKind) action {
	return action{kind: history.HubFault, do: func(b *blow) (lift, error) {
		end, err := b.Hub.Inject(hub.Fault{Kind: kind, Site: b.Site, For: b.For, Count: b.Times, Rate: int64(b.Rate)})
		return func() error { end(); return nil }, err
	}}
}

func expireLinks(b *blow) (lift, error) {
	_, err := b.Hub.Inject(hub.Fault{Kind: hub.ExpireLinks, Site: b.Site})
	return nil, err
}

func change(b *blow) (lift, error) {
	repo := b.Plan.Repos[max(0, slices.IndexFunc(b.Plan.Repos, func(r scenario.Repo) bool { return r.Name == b.Repo }))]
	fault := hub.Fault{Kind: hub.MoveBranch, Repo: repo.Name}
	if repo.Bare {
		fault = hub.Fault{Kind: hub.ChangeBare}
	}
	_, err := b.Hub.Inject(fault)
	return nil, err
}
