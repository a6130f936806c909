package bench

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// SuiteFile is where the rows are, from the repository's root.
const SuiteFile = "benchmarks/suite.toml"

const (
	runsFile     = "benchmarks/runs.csv"
	documentFile = "docs/design/benchmarks.md"
	chartFile    = "docs/images/bench-rows.svg"
)

// slot matches the place of a table, such as <!-- table waits floor faults -->
// for the layout "waits" and two groups.
var slot = regexp.MustCompile(`(?s)(<!-- table ([^>]+) -->\n).*?<!-- end -->`)

// Publish returns the document and its chart, by their paths, as the data files
// of the repository at root make them.
func Publish(root string) (map[string]string, error) {
	suite, errSuite := LoadSuite(filepath.Join(root, SuiteFile))
	runs, errRuns := LoadRuns(filepath.Join(root, runsFile))
	document, errDocument := os.ReadFile(filepath.Join(root, documentFile))
	if err := errors.Join(errSuite, errRuns, errDocument); err != nil {
		return nil, err
	}
	results := Results{suite, runs}
	filled, err := results.fill(string(document))
	return map[string]string{filepath.Join(root, documentFile): filled, filepath.Join(root, chartFile): results.rowChart()}, err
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
