package report

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"

	"github.com/kettle-swarm/kettle/lab/history"
)

var (
	//go:embed page.html
	pageTemplate string
	//go:embed page.css
	pageStyle string
)

// A page is a report with all that its template needs.
type page struct {
	*Report
	Style   template.CSS
	Summary string
	Faults  []history.Fault

	Progress, Links, Ranks                         *plot
	Waits, Slow, ByRelease, BySite, Traffic, Files table
	Use                                            []table
}

// WriteHTML writes the report as one page, which loads nothing and runs no script.
func (r *Report) WriteHTML(w io.Writer) error {
	const files = 12
	t, err := template.New("page").Funcs(template.FuncMap{
		"bytes":     formatBytes,
		"count":     formatCount,
		"ratio":     formatRatio,
		"seconds":   formatSeconds,
		"fault":     r.describeFault,
		"clock":     r.x.Clock,
		"siteClass": r.siteClass,
	}).Parse(pageTemplate)
	if err != nil {
		return fmt.Errorf("read the report's template: %w", err)
	}
	return t.Execute(w, page{
		Report:    r,
		Style:     template.CSS(pageStyle),
		Summary:   r.summary(),
		Faults:    r.x.Faults,
		Progress:  r.progressChart(),
		Links:     r.linkChart(),
		Ranks:     r.waitChart(),
		Waits:     r.waitTable(),
		Slow:      r.slowestTable(),
		ByRelease: r.releaseTable(),
		BySite:    r.siteTable(),
		Traffic:   r.trafficTable(),
		Files:     r.fileTable(files),
		Use:       r.costTables(),
	})
}
