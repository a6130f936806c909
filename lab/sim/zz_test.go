package sim

import (
	"fmt"
	"os"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"
)

func zzRows(seed uint64) []Workload {
	rows := Workloads(seed)
	const MB = 1000_000
	mk := func(name string, racks, each int, over int64, pieces int64, holder bool) {
		s := Cold(seed, racks*each, 0, 3*MiB)
		s.Sites[0].Link, s.Releases[0] = 4*MiB, sharded(2, pieces*MiB/8)
		if racks > 1 {
			s.InRacks(over, slices.Repeat([]int{each}, racks)...)
		}
		if holder {
			s.StartAtHolder()
		}
		s.Stagger(time.Second / 4)
		rows = append(rows, Workload{Name: name, Scenario: s})
	}
	u := Cold(seed, 12, 0, 24*MB)
	u.Sites[0].Link, u.Releases = 120*MB, [][]int64{sharded(5, 80*MB), sharded(2, 72*MB)}
	for i := 6; i < 12; i++ {
		u.Pulls[i].Release, u.Pulls[i].Urgent = 1, true
		u.Pulls[i].At += 6 * time.Second
	}
	rows = append(rows, Workload{Name: "urg", Scenario: u})
	for _, k := range []Kind{Pause, Throttle} {
		p := threeRacks()
		p.Seed = seed
		p.strikeFirstAskers(k, numbers(8, 14))
		p.Faults[0].Rate = MiB / 8
		rows = append(rows, Workload{Name: "p" + string(k), Scenario: p})
	}
	mk("w96", 4, 8, 7, 96, true)
	rows[len(rows)-1].Sites[0].WrongRacks = 4
	mk("n96", 4, 8, 7, 96, true)
	rows[len(rows)-1].Sites[0].WrongRacks = 1
	for _, h := range []int{1, 2, 4} {
		q := Cold(seed, 30+h, 0, MiB)
		q.Pulls = q.Pulls[:30]
		q.Sites[0].Link, q.Sites[0].Holders = 8*MiB, h
		q.Releases = [][]int64{sharded(3, 48*MiB), sharded(1, 48*MiB), sharded(2, 48*MiB), sharded(1, 48*MiB)}
		for i := 20; i < 30; i++ {
			q.Pulls[i].Release = []int{1, 1, 1, 1, 1, 1, 2, 2, 2, 3}[i-20]
		}
		q.Stagger(time.Second)
		rows = append(rows, Workload{Name: fmt.Sprint("u", h), Scenario: q, Target: Target{Ratio: 1.1, Slack: 3 * time.Second}})
	}
	mk("xH96", 6, 12, 10, 96, true)
	mk("xH400", 4, 10, 8, 400, true)
	mk("xC200", 4, 10, 5, 200, false)
	mk("xSub", 4, 10, 1, 192, true)
	mk("xFlat", 1, 40, 1, 192, true)
	mk("xEven", 1, 20, 1, 1500, false)
	rows[len(rows)-1].Sites[0].Origin = 4 * MiB
	mk("xFlatC", 1, 40, 1, 200, false)
	for _, h := range []string{"H", "C"} {
		ch := func(name string, racks, each int, over int64, f func(s *Scenario)) {
			mk("y"+h+name, racks, each, over, 300, h == "H")
			f(&rows[len(rows)-1].Scenario)
		}
		ch("10", 4, 12, 10, func(s *Scenario) {})
		ch("wrong", 4, 12, 10, func(s *Scenario) { s.Sites[0].WrongRacks = 4 })
		ch("none", 4, 12, 10, func(s *Scenario) { s.Sites[0].WrongRacks = 1 })
		ch("two", 2, 20, 10, func(s *Scenario) {})
		ch("many", 12, 5, 4, func(s *Scenario) {})
		ch("thinown", 4, 8, 4, func(s *Scenario) { r := &s.Sites[0].Racks[3]; r.In, r.Out = 2*MiB, 2*MiB })
		ch("thinall", 4, 6, 10, func(s *Scenario) {})
		ch("thinout", 4, 8, 4, func(s *Scenario) { s.Sites[0].Racks[0].Out = MiB / 2 })
		ch("thin", 4, 8, 4, func(s *Scenario) { r := &s.Sites[0].Racks[0]; r.In, r.Out = MiB, MiB })
		ch("late", 4, 12, 10, func(s *Scenario) { s.Stagger(20 * time.Second) })
		ch("half", 4, 8, 6, func(s *Scenario) {
			for i := range 24 {
				s.Pulls[i].At += 6 * time.Second
			}
		})
		ch("first", 4, 12, 10, func(s *Scenario) {
			for i := range 36 {
				s.Pulls[i].At += 20 * time.Second
			}
		})
	}
	return rows
}

func TestZZ(t *testing.T) {
	if os.Getenv("ROWS") == "" {
		t.Skip()
	}
	debug.SetGCPercent(400)
	re := regexp.MustCompile("^(" + os.Getenv("ROWS") + ")$")
	seeds, _ := strconv.Atoi(os.Getenv("SEEDS"))
	var wg sync.WaitGroup
	res := map[string][]Figures{}
	var names []string
	var mu sync.Mutex
	sem := make(chan int, 8)
	first, _ := strconv.Atoi(os.Getenv("FIRST"))
	for seed := range max(seeds, 1) {
		for _, row := range zzRows(uint64(first + seed + 1)) {
			if !re.MatchString(row.Name) {
				continue
			}
			if seed == 0 {
				names = append(names, row.Name)
			}
			if os.Getenv("TL") != "" {
				timeline(row)
				continue
			}
			wg.Go(func() {
				sem <- 1
				f := Measure(row.Scenario, nil)
				<-sem
				if os.Getenv("PULLS") != "" {
					zzPulls(f)
				}
				f.world = nil
				if len(row.Misses(f)) > 0 && row.Target.Ratio > 0 {
					f.Mute = -1
				}
				mu.Lock()
				res[row.Name] = append(res[row.Name], f)
				mu.Unlock()
			})
		}
	}
	wg.Wait()
	fmt.Printf("%-22s", os.Getenv("K"))
	for _, n := range names {
		var w, c, m float64
		bad := ""
		for _, f := range res[n] {
			w += f.Worst().Ratio()
			c = max(c, f.RackCopies)
			m += f.Messages
			if f.Err != nil {
				bad += "E"
			} else if f.Mute < 0 {
				bad += "!"
			}
		}
		k := float64(len(res[n]))
		fmt.Printf(" %s %.3f%s", n[max(0, len(n)-12):], w/k, bad)
		if c > 1.06 {
			fmt.Printf("(%.2f)", c)
		}
		if os.Getenv("MSG") != "" {
			fmt.Printf("/%.0f", m/k)
		}
	}
	fmt.Println()
	os.Exit(0)
}

func zzPulls(f Figures) {
	fmt.Println(f.world.Sites[0].Holds)
	by := map[int][]Timed{}
	for _, p := range f.Pulls {
		i := slices.Index(f.world.meter.pulls, p.pull)
		r := f.world.meter.site.Requests[i].Files[0]
		by[r] = append(by[r], p)
	}
	for r := range 30 {
		if ps := by[r]; ps != nil {
			w, b := ps[len(ps)-1], ps[0]
			fmt.Printf("f%d size %d askers %d best %.1f worst %.1f floor %.1f %s %s two=%v\n", r, w.pull.size/1e9, len(ps), b.Wait.Seconds(), w.Wait.Seconds(), w.Floor.Seconds(), w.By, w.pull.machine.name,
				slices.ContainsFunc(f.Pulls, func(o Timed) bool { return o.pull != w.pull && o.pull.machine == w.pull.machine }))
		}
	}
}

func timeline(row Workload) {
	w := newWorld(row.Scenario, nil)
	w.meter = newMeter(row.Scenario)
	step, _ := time.ParseDuration(os.Getenv("TL"))
	last := map[*pipe]time.Duration{}
	use := func(p *pipe) int { d := p.worked - last[p]; last[p] = p.worked; return int(100 * d / step) }
	var look func()
	look = func() {
		fmt.Printf("%.1f", w.now.Seconds()-5)
		all, abroad := map[string]bool{}, map[string]bool{}
		for i, r := range w.sites[0].racks {
			in, sum := map[string]bool{}, 0
			for _, n := range r.Nodes {
				if m := w.machines[n]; !m.heldFirst() {
					for _, f := range m.disk.files {
						for p := range f.held.EachSet() {
							k := fmt.Sprint(f.key, p)
							in[k], all[k] = true, true
							if i < len(w.sites[0].racks)-1 {
								abroad[k] = true
							}
							sum++
						}
					}
				}
			}
			fmt.Printf(" | %d %d i%d o%d", len(in), sum/len(r.Nodes), use(&r.in), use(&r.out))
		}
		fmt.Println(" all", len(all), "abroad", len(abroad))
		if w.waiting > 0 {
			w.after(step, look)
		}
	}
	w.at(5*time.Second+step, look)
	w.run()
}
