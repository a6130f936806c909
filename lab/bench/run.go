package bench

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/lab/report"
)

// Run is one measurement, and one line of the data file. [report.Report] says
// what the numbers mean. Memory is in MiB.
type Run struct {
	// Batch says where and when the run was made.
	Batch, Row, Subject, Commit, Seed string
	// OK is 1 if the run was made as described and passed the lab's checks.
	OK, Nodes, Unfinished                  float64
	Wait, OverFloor, OverPooled, Tail      float64
	Origin, WorstFile, Lookups             float64
	CPU, CoordinatorCPU, MedianCPU         float64
	Idle, Peak, Together, Control, Sockets float64
}

// Header is the first line of a data file.
const Header = "batch,row,subject,commit,seed,ok,nodes,unfinished,wait_s,over_floor,over_pooled_floor,tail_s," +
	"origin_over_size,worst_file_over_size,hub_lookups,cpu_s_per_gib,coordinator_cpu_s,median_cpu_s," +
	"idle_mib,peak_mib,with_pull_mib,control_percent,sockets"

// columns returns the fields in the order of [Header].
func (r *Run) columns() (texts []*string, numbers []*float64) {
	return []*string{&r.Batch, &r.Row, &r.Subject, &r.Commit, &r.Seed}, []*float64{
		&r.OK, &r.Nodes, &r.Unfinished, &r.Wait, &r.OverFloor, &r.OverPooled, &r.Tail,
		&r.Origin, &r.WorstFile, &r.Lookups, &r.CPU, &r.CoordinatorCPU, &r.MedianCPU,
		&r.Idle, &r.Peak, &r.Together, &r.Control, &r.Sockets,
	}
}

// Take copies the numbers from a report.
func (r *Run) Take(from *report.Report) {
	mib := func(bytes int64) float64 { return math.Ceil(float64(bytes) / (1 << 20)) }
	w, c := from.Headline(), from.Costs
	r.Seed, r.Nodes, r.Unfinished = strconv.FormatUint(from.Seed, 10), float64(from.Nodes), float64(w.Unfinished)
	r.Wait, r.OverFloor, r.OverPooled, r.Tail = w.Seconds.Worst, w.OverFloor.Worst, w.OverPooled.Worst, from.Tail()
	r.Origin, r.WorstFile, r.Lookups = from.WorstOrigin, from.WorstFile, float64(from.Total.Lookups())
	r.CPU, r.CoordinatorCPU, r.MedianCPU = c.CPUPerGiB, c.CoordinatorCPU, c.MedianCPU
	r.Idle, r.Peak, r.Together = mib(c.Idle), mib(c.PeakDaemon), mib(c.PeakTogether)
	r.Control, r.Sockets = 100*c.ControlShare, float64(c.Sockets)
}

// Sound reports whether every pull that counts finished, and every check held.
func (r Run) Sound() bool { return r.OK == 1 && r.Unfinished == 0 }

// Write writes the run as a line of a data file.
func (r Run) Write(w io.Writer) error {
	var cells []string
	texts, numbers := r.columns()
	for _, text := range texts {
		cells = append(cells, *text)
	}
	for _, number := range numbers {
		cells = append(cells, strconv.FormatFloat(math.Round(*number*1e3)/1e3, 'f', -1, 64))
	}
	return csv.NewWriter(w).WriteAll([][]string{cells})
}

// LoadRuns reads a data file.
func LoadRuns(path string) (runs []Run, err error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if !strings.HasPrefix(string(text), Header+"\n") {
		return nil, fmt.Errorf("%s must start with the line %s", path, Header)
	}
	lines, err := csv.NewReader(strings.NewReader(string(text))).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	runs = make([]Run, len(lines)-1)
	for i, cells := range lines[1:] {
		texts, numbers := runs[i].columns()
		for j, text := range texts {
			*text = cells[j]
		}
		for j, number := range numbers {
			if *number, err = strconv.ParseFloat(cells[len(texts)+j], 64); err != nil {
				return nil, fmt.Errorf("%s:%d: %q is not a number: %w", path, i+2, cells[len(texts)+j], errors.Unwrap(err))
			}
		}
	}
	return runs, nil
}
