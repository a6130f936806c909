package doctor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// checkSiteSettings compares the settings that a site's machines should share. Most are applied by whichever machine
// coordinates, so a difference shows only after a takeover. Keys are compared with other sites too, and with this machine's file.
func (e *exam) checkSiteSettings(ctx context.Context) Finding {
	ctx, cancel := context.WithTimeout(ctx, 4*patience)
	defer cancel()
	report, err := local.Client{Data: e.Data}.AskFleet(ctx, fleet.Request{Patience: patience})
	if err != nil {
		return find("alike", Warning, "the site's settings could not be compared: %v", err)
	}
	const keys = "key-file"
	var stopped []wire.Addr // checkKey has named those of this site.
	for i, m := range report.Machines {
		running, known := m.Settings[keys]
		switch {
		case e.rotating && m.State != fleet.Up && m.Site != e.daemon.Site:
			stopped = append(stopped, m.Addr)
		case !known:
		case m.Site != e.daemon.Site:
			report.Machines[i].Settings = map[string]string{keys: running}
		case m.Addr.String() == e.daemon.Listen && e.keys != "" && running != e.keys:
			return find("alike", Warning, "the daemon runs with the keys %s, but %s has %s; reload it, and every other", running, e.KeyFile, e.keys)
		}
	}
	f := compareSettings(report.Machines)
	if len(stopped) > 0 {
		f.Grade, f.Message = Warning, f.Message+uncompared(stopped)
	}
	return f
}

// checkBootstrap asks for --bootstrap-expect once the site has nodes that its seeds could start a site without.
func (e *exam) checkBootstrap() Finding {
	seeds := max(len(e.config.Join), 1)
	switch {
	case e.BootstrapExpect > seeds:
		return find("start", OK, "the seeds cannot start a site by themselves")
	case e.daemon.Members <= seeds:
		return find("start", OK, "the site has no more nodes than seeds")
	}
	return find("start", Warning, "the site has outgrown its seeds, which would start a second site if they lost their "+
		"disks while cut off; set --bootstrap-expect to %d on every machine", seeds+1)
}

func compareSettings(machines []fleet.Machine) Finding {
	users := map[string]map[string][]wire.Addr{} // by setting and value
	compared := 0
	for _, m := range machines {
		compared += min(len(m.Settings), 1)
		for setting, value := range m.Settings {
			if users[setting] == nil {
				users[setting] = map[string][]wire.Addr{}
			}
			users[setting][value] = append(users[setting][value], m.Addr)
		}
	}
	maps.DeleteFunc(users, func(_ string, values map[string][]wire.Addr) bool { return len(values) == 1 })
	if len(users) == 0 {
		return find("alike", OK, "the site's shared settings are the same on the %d that answered", compared)
	}
	f := find("alike", Warning, "some settings differ within the site; give every machine the same, since any may coordinate")
	for _, setting := range slices.Sorted(maps.Keys(users)) {
		values := users[setting]
		commonestFirst := func(a, b string) int { return cmp.Or(len(values[b])-len(values[a]), cmp.Compare(a, b)) }
		for _, value := range slices.SortedFunc(maps.Keys(values), commonestFirst) {
			f.Message += fmt.Sprintf("\n--%s is %s on %s", setting, value, name(values[value]))
		}
	}
	return f
}
