package bench

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// SuiteFile is where the rows are, from the repository's root.
const SuiteFile = "benchmarks/suite.toml"

const (
	runsFile      = "benchmarks/runs.csv"
	simulatedFile = "benchmarks/simulated.txt"
	documentFile  = "docs/design/benchmarks.md"
	chartFolder   = "docs/images"
)

// Simulated is one line that `kettle-lab sim scale` printed.
type Simulated struct{ Nodes, Faults, OverFloor, Origin, Messages float64 }

// slot matches the place of a table, such as <!-- table waits floor faults -->
// for the layout "waits" and two groups.
var slot = regexp.MustCompile(`(?s)(<!-- table ([^>]+) -->\n).*?<!-- end -->`)

// Publish returns the document and its charts, by their paths, as the data files
// of the repository at root make them.
func Publish(root string) (map[string]string, error) {
	suite, errSuite := LoadSuite(filepath.Join(root, SuiteFile))
	runs, errRuns := LoadRuns(filepath.Join(root, runsFile))
	simulated, errSimulated := os.ReadFile(filepath.Join(root, simulatedFile))
	document, errDocument := os.ReadFile(filepath.Join(root, documentFile))
	if err := errors.Join(errSuite, errRuns, errSimulated, errDocument); err != nil {
		return nil, err
	}
	results := Results{suite, runs, parseSimulated(string(simulated))}
	filled, err := results.fill(string(document))
	files := map[string]string{filepath.Join(root, documentFile): filled}
	for name, svg := range results.Charts() {
		files[filepath.Join(root, chartFolder, name)] = svg
	}
	return files, err
}

// fill replaces the table in each slot of a document.
func (r Results) fill(document string) (_ string, err error) {
	filled := slot.ReplaceAllStringFunc(document, func(old string) string {
		match := slot.FindStringSubmatch(old)
		layout, names, _ := strings.Cut(match[2], " ")
		table, errTable := r.Table(layout, strings.Fields(names)...)
		err = errors.Join(err, errTable)
		return match[1] + "\n" + table + "\n<!-- end -->"
	})
	return filled, err
}

// parseSimulated passes over headings.
func parseSimulated(text string) (all []Simulated) {
	for line := range strings.Lines(text) {
		var s Simulated
		if _, err := fmt.Sscan(line, &s.Nodes, &s.Faults, &s.OverFloor, &s.Origin, &s.Messages); err == nil {
			all = append(all, s)
		}
	}
	return all
}
