package trial

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// A dice makes the random choices of one trial.
//
// Each trial uses only a few of the verbs, faults, targets and users. If it used them all, each would be so rare that
// no two steps met: a pull would seldom find another pull of the same release, or a fault a machine that had it.
type dice struct {
	*rand.Rand
	Trial
	calls, faults, targets []string
	users                  []int
	// hazards are what may be aimed at a call that is under way.
	hazards []string
	// crowds is the chance that a step is on more than one machine, and upheavals that one follows a round.
	crowds, upheavals float64
	// Most steps of a round are about its target, and half are on its machines. Pace is the longest gap between them.
	target string
	on     []int
	pace   float64
	// tags counts the tags that steps have published so far.
	tags int
}

// Draw returns the trial of a seed: a few rounds of overlapping steps, each followed by a calm.
func Draw(seed uint64) Trial {
	d := &dice{Rand: rand.New(rand.NewPCG(seed, 0)), Trial: Trial{Seed: seed}}
	d.fleet()
	d.mix()
	for _, target := range some(d, 0.5, d.targets...) { // No minute has to pass before these must be refused.
		d.add(d.access(target))
	}
	for range 4 + d.IntN(5) {
		d.target, d.on, d.pace = pick(d, d.targets...), d.machines(), pick(d, 0.1, 0.5, 0.5, 2)
		pick(d, d.round, d.round, d.round, d.session, d.session, d.corridor)()
		if d.chance(d.upheavals) {
			d.upheaval()
			d.survey(d.Perm(len(d.Machines)))
		} else if d.chance(0.3) {
			d.survey(d.machines())
		}
	}
	if slices.Contains(repos, d.target) && d.chance(0.3) { // It is mostly idle, so it costs a search little.
		d.add(d.access(d.target))
		d.add(Step{Do: "calm", For: accessLag})
		d.doors()
	}
	d.survey(d.machines())
	d.absentee()
	return d.Trial
}

// round has steps overlap.
func (d *dice) round() {
	if d.chance(0.8) { // New content gives the round transfers to interfere with.
		d.add(Step{Do: "commit", Target: d.target})
	}
	if d.chance(0.7) {
		d.ambush()
	}
	for range 1 + d.IntN(10) {
		s := d.step(pick(d, d.calls...))
		if len(d.faults) > 0 && d.chance(0.25) {
			s = d.step(pick(d, d.faults...))
		}
		d.add(s)
		if verbs[s.Do].gets && d.chance(0.3) {
			d.add(d.neighbour(s))
		}
	}
	d.add(Step{Do: "calm", For: d.seconds(pick(d, 0.1, 1, 1, 6))})
}

// session has a user work on one target, wait for each step, and mostly look at what has then become of the target.
// What a command does often hangs on what the last few left behind. Now and then a step is somebody else's.
func (d *dice) session() {
	gets := append(some(d, 0.3, "path", "run", "get", "tree", "prefetch"), pick(d, "pull", "pull", "pull", "path"))
	changes := some(d, 0.4, "overwrite", "meddle", "meddle", "restart", "unhold", "look")
	changes = append(changes, some(d, 0.3, "pin", "unpin", "rm", "gc", "verify")...)
	changes = append(changes, some(d, 0.1, "access", "hub-outage", "stop", "rot", "drain")...)
	switch d.target {
	case published:
		changes = append(changes, "publish", "publish", "publish", "publish", "unpublish", "unpublish")
	case checkpoint:
		changes = append(changes, "add", "add", "add")
	default:
		changes = append(changes, "commit", "commit")
	}
	user, token, cache := pick(d, d.users...), pick(d, tokens[1:]...), d.chance(0.2)
	take := func(do string) {
		target := d.target
		if d.chance(0.1) {
			target = pick(d, d.targets...)
		}
		s := d.stepAt(do, target)
		s.After, s.On, s.For, s.Again, s.Cache = 0, d.on[:1], s.For/4, true, cache
		if !d.chance(0.2) {
			s.User, s.Token = user, token
		} else if d.chance(0.5) {
			s.On = d.machines()[:1]
		}
		if verbs[s.Do].operator && d.chance(0.9) {
			s.User = root
		}
		d.add(s)
		d.add(Step{Do: "wait", For: pick(d, 0, 0, 0, 0, 0, 3*time.Second)}) // Some things are trusted only with age.
	}
	take(pick(d, gets...))
	for range 4 + d.IntN(8) {
		if take(pick(d, changes...)); d.chance(0.8) {
			take(pick(d, gets...))
		}
	}
	d.add(Step{Do: "calm"})
}

// corridor tries the doors again after each of a few changes. Memory must give no more than the hub did.
func (d *dice) corridor() {
	if !slices.Contains(repos, d.target) {
		d.target = repos[0]
	}
	d.doors()
	for range 1 + d.IntN(3) {
		if d.chance(0.3) {
			s := d.stepAt(pick(d, "commit", "restart", "stop", "pin", "pin", "rm"), d.target)
			s.On, s.User, s.For = d.on, root, s.For/4
			d.add(s)
			d.add(Step{Do: "calm"})
		}
		if d.chance(0.7) {
			d.add(d.access(d.target))
			d.add(Step{Do: "wait", For: pick(d, 0, branchLag/2, branchLag/2)})
		}
		d.doors()
		if d.on = pick(d, d.on, d.machines()); d.chance(0.6) {
			d.add(Step{After: pick(d, 0, 2*time.Second, branchLag/2), Do: "hub-outage", On: d.on, For: memoryLag})
			for _, token := range tokens {
				d.knock(token, 100*time.Millisecond)
			}
			d.add(Step{Do: "calm"})
		}
	}
}

// doors has each token in turn try the many ways to the round's target on one machine. These calls cost little.
func (d *dice) doors() {
	for _, i := range d.Perm(len(tokens)) {
		d.knock(tokens[i], 0)
		d.add(Step{Do: "wait"})
	}
	d.add(Step{Do: "calm"})
}

// knock has one token try the ways to the round's target all at once, after some time.
func (d *dice) knock(token string, after time.Duration) {
	other := pick(d, "look", "trespass", "miss")
	d.add(Step{After: after, Do: other, On: d.on[:1], User: bob, Target: d.target, Version: d.IntN(4)})
	for _, by := range []string{"", pick(d, "commit", "id")} {
		for _, do := range append(some(d, 0.3, "get", "ranges", "webseed", "pull", "pull", "path"), "tree", "head") {
			s := d.stepAt(do, d.target)
			s.After, s.For, s.Quit, s.Again = 0, 0, "", false
			s.On, s.Token, s.By, s.Version = d.on[:1], token, by, pick(d, 0, 0, s.Version)
			d.add(s)
		}
	}
}

// ambush starts a call, and aims hazards at its machines and its target while it is likely to be under way. Steps that
// are drawn independently seldom hit so short a time.
func (d *dice) ambush() {
	s := d.stepAt(pick(d, "pull", "pull", "pull", "get", "get", "path", "run"), d.target)
	s.On, s.Quit, s.Patience = d.on, "", 0
	if d.chance(0.7) { // A branch may mean the old commit for a few seconds yet.
		s.By, s.Version, s.Only = "commit", 0, ""
	}
	name, _, _ := strings.Cut(s.Target, "@")
	transfer := 0.1 + float64(d.Shapes[name].Size)/float64(d.OriginRate*mib)
	victims := [][]int{d.on, d.on[:1], d.machines()}
	if holder := d.slowest(); d.chance(0.3) { // The transfer is between peers, and the hazards are for its only source.
		first := s
		first.Do, first.On = "pull", []int{holder}
		d.add(first)
		d.add(Step{Do: "wait"})
		s.On, victims = d.site(d.Machines[holder].Site), [][]int{first.On, first.On, d.on}
		transfer = 0.1 + float64(d.Shapes[name].Size)/float64(cmp.Or(d.Machines[holder].Upload, 64)*mib)
	}
	quitter := s
	quitter.Quit, quitter.Patience = pick(d, "interrupt", "kill"), d.seconds(transfer/2)
	if d.chance(0.3) { // The first caller gives up, and leaves the next a part.
		d.add(quitter)
		s.After = d.seconds(pick(d, 0.1, transfer))
	}
	d.add(s)
	if quitter.After = d.seconds(transfer / 4); d.chance(0.4) { // The same call is made again, and given up.
		d.add(quitter)
	}
	if d.chance(0.6) {
		d.add(d.neighbour(s))
	}
	for range 1 + d.IntN(2) {
		hazard := d.stepAt(pick(d, d.hazards...), d.target)
		hazard.After, hazard.On = d.seconds(transfer*pick(d, 0.5, 1, 1.5)), pick(d, victims...)
		if transfer > 1.5 && d.chance(0.5) { // A long transfer is rare, and is the only way to see what a crash keeps.
			hazard.Do, hazard.For = pick(d, restarts...), d.seconds(1)
			hazard.After = time.Second + d.seconds(transfer/2)
		}
		d.add(hazard)
	}
}

// slowest returns a machine with an upload limit, or any if there is none.
func (d *dice) slowest() int {
	all := d.Perm(len(d.Machines))
	return all[max(0, slices.IndexFunc(all, func(i int) bool { return d.Machines[i].Upload > 0 }))]
}

// neighbour returns a call for the same files on the same machines, with another token.
func (d *dice) neighbour(s Step) Step {
	others := slices.DeleteFunc(slices.Clone(tokens), func(token string) bool { return token == s.Token })
	s.After, s.User, s.Token = d.seconds(0.3), pick(d, d.users...), pick(d, others...)
	s.Quit, s.Patience = "", 0
	return s
}

func (d *dice) access(target string) Step {
	return Step{
		Do: "access", Target: target, Access: pick(d, hub.Public, hub.Private, hub.Gated),
		Readers: pick(d, nil, tokens[1:2], tokens[1:2], tokens[1:2], tokens[2:], tokens[1:]),
	}
}

// upheaval does between rounds what happens to a fleet over the years: it loses one machine or all but one, gets them
// back, or is restarted as a whole.
func (d *dice) upheaval() {
	all := d.Perm(len(d.Machines))
	if d.chance(0.35) {
		d.add(Step{Do: pick(d, restarts...), On: all, For: d.seconds(1)})
	} else {
		d.add(Step{Do: pick(d, power...), On: pick(d, all[:1], all[:1], all[1:])})
	}
	d.add(Step{Do: "calm"})
}

func (d *dice) add(s Step) { d.Steps = append(d.Steps, s) }

func (d *dice) fleet() {
	// Short timers make for short trials. With a long one, a needless wait for it shows as a late pull.
	d.Silence = pick(d, 4*time.Second, 20*time.Second)
	d.OriginRate = pick[int64](d, 1, 2, 2, 4, 16, 64)
	d.Latency = pick(d, 0, 0, 20*time.Millisecond)
	d.LinkLife = pick(d, 0, time.Second, 2*time.Second)
	d.WANRate = pick[int64](d, 0, 0, 8)
	d.chance(0) // This draw decides nothing. Without it, every recorded seed would give another trial.
	d.Confined = d.chance(0.2)
	d.Flags = some(d, 0.15, "--no-lending", "--origin-rate=4MiB")
	d.Shapes = map[string]Shape{}
	for _, target := range append([]string{bareURL, checkpoint}, repos...) {
		files := pick(d, 1, 2, 3, 5, 7, 7, 7, 20, 20)
		if d.chance(0.05) { // These cost most of a search's CPU time.
			files = pick(d, 200, 200, 200, 500, 500, 500, 500, 500, 500, 3000)
		}
		d.Shapes[target] = Shape{files, 1 + d.Int64N(pick[int64](d, mib/4, 4*mib, 8*mib, 8*mib, 8*mib, 8*mib))}
	}
	sites := pick(d, 1, 1, 1, 2, 2, 3)
	limited := pick(d, 0, 0, 0.3, 1)
	upload := pick[int64](d, 0, 1, 2, 8)
	limit := func(to ...int64) int64 {
		if d.chance(limited) {
			return pick(d, to...)
		}
		return 0
	}
	for site := range sites {
		seeds := 1 + d.IntN(3)
		for i := range 1 + max(d.IntN(6-sites), d.IntN(6-sites)) {
			machine := Machine{
				Site: site, Seed: i < seeds,
				Upload: limit(upload), Download: limit(0, 4, 8),
				Quota: limit(0, 0, 0, 16, 40), Disk: limit(0, 0, 0, 48),
			}
			// The empty flag keeps the draw of one that no longer exists.
			machine.Flags = slices.DeleteFunc(some(d, 0.15, "", "--helper-cache="+pick(d, "0", "4MiB"),
				"--keep-free="+pick(d, "8MiB", "5%"), "--rack="+pick(d, "a", "b"), "--metrics=127.0.0.1:9100",
				"--log-format=json", "--endpoint-name=kettle.test", "--allow-writes-from=10.0.0.0/8"),
				func(flag string) bool { return flag == "" })
			d.Machines = append(d.Machines, machine)
		}
	}
}

// absentee may leave one machine off from the start. Its site must have another seed, or it could never form.
func (d *dice) absentee() {
	i := d.IntN(len(d.Machines))
	if d.chance(0.5) { // More hangs on a seed.
		i = d.site(d.Machines[i].Site)[0]
	}
	site := d.site(d.Machines[i].Site)
	if d.chance(0.4) && !d.Expect && len(site) > 2 && d.Machines[site[1]].Seed {
		d.Absent = []int{i}
	}
}

// mix chooses what this trial's steps are drawn from.
func (d *dice) mix() {
	d.calls = some(d, pick(d, 0.1, 0.4), slices.Sorted(maps.Keys(verbs))...)
	d.calls = slices.DeleteFunc(d.calls, func(do string) bool {
		return do == "calm" || do == "wait" || slices.Contains(power, do)
	})
	d.calls = append(d.calls, slices.Repeat([]string{"pull"}, 2+len(d.calls)/2)...)
	// What changes the world under the callers counts for more than the other verbs.
	d.calls = append(d.calls, slices.Repeat(some(d, 0.5, "commit", "access", "overwrite"), 1+len(d.calls)/5)...)
	d.upheavals = pick(d, 0, 0.3, 0.7)
	d.crowds = pick(d, 0.2, 0.5, 0.8)
	d.users = append(some(d, 0.5, root, alice, bob), pick(d, root, alice))
	d.targets = append(some(d, 0.2, bareURL, checkpoint, repos[1], repos[2]), pick(d, repos[0], published))
	if slices.Contains(d.targets, published) {
		d.calls = append(d.calls, "publish")
	}
	d.faults = some(d, pick(d, 0, 0.5, 0.5), "kill", "stop", "restart", "pause", "hub-outage")
	// Verbs do the first three with more variety. A disk that can be frozen cannot also be filled.
	unused := []scenario.Action{scenario.Cancel, scenario.Edit, scenario.HubChange, scenario.FreezeDisk}
	for _, action := range some(d, pick(d, 0, 0.05, 0.2), scenario.Actions...) {
		if !slices.Contains(unused, action) {
			d.faults = append(d.faults, string(action))
		}
	}
	d.hazards = append(some(d, 0.15, "overwrite", "rm", "gc", "verify"), pick(d, "commit", "access", "access"))
	d.hazards = slices.Concat(d.hazards, some(d, 0.5, d.faults...), some(d, 0.7, "restart"))
	d.Identifiers = d.Seed%4 == 2
	// Half of the trials with amnesia go without it. The seed decides, so that no later draw moves.
	d.Expect = d.chance(0.1) || d.Seed%2 == 0 &&
		slices.ContainsFunc(amnesia, func(do string) bool { return slices.Contains(d.faults, do) })
}

// step draws the details of a verb or a fault, which is mostly about the round's target.
func (d *dice) step(do string) Step {
	return d.stepAt(do, pick(d, d.target, d.target, pick(d, d.targets...)))
}

func (d *dice) stepAt(do, target string) Step {
	s := Step{Do: do, After: d.seconds(d.pace), On: pick(d, d.on, d.machines())}
	if _, ok := verbs[do]; !ok {
		s.For = 50*time.Millisecond + d.seconds(pick(d, 1.0, 3, 6))
		return s
	}
	s.User = pick(d, d.users...)
	s.Token = pick(d, tokens[0], tokens[1], tokens[1], tokens[2])
	s.Target = target
	s.Version = pick(d, 0, d.IntN(checkpoints))
	if s.Target == published && d.tags == 0 && verbs[s.Do].gets {
		s.Do = "publish"
	}
	switch s.Do {
	case "access":
		access := d.access(s.Target)
		access.After = s.After
		return access
	case "commit":
		return Step{After: s.After, Do: s.Do, Target: s.Target}
	case "publish": // Now and then it is of a tag that has other content.
		s.Target = fmt.Sprint(published, "@", pick(d, d.tags, d.tags, d.tags, d.IntN(d.tags+1)))
		s.Version = pick(d, d.tags, d.tags, s.Version)
		s.On = s.On[:pick(d, 1, 1, 1, len(s.On))]
		d.tags++
	case "unpublish":
		s.Target = published
	case "pull":
		s.Flags = some(d, pick(d, 0.1, 0.4), "--copy", "--prune", "--force-download")
		s.Cache, s.Again = d.chance(0.15), d.chance(0.6)
	case "path", "run", "drain":
		s.For = d.seconds(3)
	case "add":
		s.Flags = some(d, 0.15, "--private")
	case "rm", "gc":
		s.Flags = some(d, 0.2, "--dry-run")
	}
	if s.Target == published && (s.Do == "unpublish" || d.chance(0.6)) {
		s.Target = fmt.Sprint(published, "@", max(0, pick(d, d.tags, d.IntN(d.tags+1))-1))
	}
	if verbs[s.Do].gets {
		s.By = pick(d, "", "", "", "commit", "commit", "id", "url")
		s.Only = pick(d, "", "", "", "", shard, config, "extra/")
		s.Except = pick(d, "", "", "", "", "", "", "extra/", "model-1", "extra/twin")
		if d.chance(0.15) {
			s.Quit, s.Patience = pick(d, "interrupt", "kill", "freeze"), d.seconds(pick(d, 0.1, 1))
		}
	}
	return s
}

// survey has some machines pull every target by name, so that whatever the round has broken comes to light.
func (d *dice) survey(on []int) {
	for _, target := range d.targets {
		s := Step{Do: "pull", On: on, User: pick(d, d.users...), Token: pick(d, tokens...), Target: target}
		s.Version, s.Again = d.IntN(checkpoints), d.chance(0.6)
		if target != published {
			if d.chance(0.5) {
				d.add(Step{Do: "commit", Target: target})
			}
			d.add(s)
			continue
		}
		if d.tags > 0 {
			d.add(s)
		}
		for tag := range d.tags {
			s.Target = fmt.Sprint(published, "@", tag)
			d.add(s)
		}
	}
	d.add(Step{Do: "calm"})
}

// machines draws one machine, two, all but one, or all.
func (d *dice) machines() []int {
	all := d.Perm(len(d.Machines))
	if len(all) == 1 || !d.chance(d.crowds) {
		return all[:1]
	}
	return all[:pick(d, 2, len(all)-1, len(all), len(all))]
}

func (d *dice) chance(p float64) bool { return d.Float64() < p }

// seconds draws a time of at most so many seconds.
func (d *dice) seconds(most float64) time.Duration {
	return time.Duration(d.Float64()*most*1000) * time.Millisecond
}

func pick[T any](d *dice, from ...T) T { return from[d.IntN(len(from))] }

// some returns each of the choices with the given chance.
func some[T any](d *dice, chance float64, from ...T) []T {
	return slices.DeleteFunc(slices.Clone(from), func(T) bool { return !d.chance(chance) })
}
