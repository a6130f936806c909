// Package bench keeps the benchmarks: which rows there are, the runs that were
// made of them, and the tables and charts that docs/design/benchmarks.md shows.
package bench

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/BurntSushi/toml"
)

// The subjects that are builds of Kettle. Any other is the name of a client.
const (
	Kettle   = "kettle"
	Baseline = "baseline"
)

// Row is one piece of work, and what Kettle must make of it.
type Row struct {
	Name string `toml:"name"`
	// Group names the table that shows the row.
	Group string `toml:"group"`
	// Scenario, by default the row's name, is changed by the overrides in Set.
	Scenario string   `toml:"scenario"`
	Set      []string `toml:"set"`
	// Others are the clients that are given the same work.
	Others []string `toml:"others"`
	// Slow rows run only when they are named.
	Slow bool `toml:"slow"`
	// The targets: the most for the worst wait over the floor, and for origin
	// bytes over the size. Zero is no target.
	Wait   float64 `toml:"wait"`
	Origin float64 `toml:"origin"`
}

// Suite is every row, in the order in which they are run and shown.
type Suite []Row

// LoadSuite reads a file of rows.
func LoadSuite(path string) (Suite, error) {
	var file struct {
		Rows Suite `toml:"row"`
	}
	meta, err := toml.DecodeFile(path, &file)
	if err != nil {
		return nil, err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return nil, fmt.Errorf("%s: unknown key %q", path, unknown[0].String())
	}
	for i, row := range file.Rows {
		file.Rows[i].Scenario = cmp.Or(row.Scenario, row.Name)
	}
	return file.Rows, nil
}

// Select returns the named rows and groups, or with no names all but the slow rows.
func (s Suite) Select(names ...string) (chosen Suite, err error) {
	if len(names) == 0 {
		return where(s, func(r Row) bool { return !r.Slow }), nil
	}
	for _, name := range names {
		found := where(s, func(r Row) bool { return r.Name == name || r.Group == name })
		if len(found) == 0 {
			return nil, fmt.Errorf("the suite has no row or group %q", name)
		}
		chosen = append(chosen, found...)
	}
	return chosen, nil
}

// Met reports whether a run was sound and within the row's targets.
func (r Row) Met(run Run) bool {
	within := func(value, target float64) bool { return target == 0 || value <= target }
	return run.Sound() && within(run.OverFloor, r.Wait) && within(run.Origin, r.Origin)
}

func where[S ~[]T, T any](all S, keep func(T) bool) S {
	return slices.DeleteFunc(slices.Clone(all), func(v T) bool { return !keep(v) })
}
