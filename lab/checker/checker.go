// Package checker holds the history of a run against Kettle's five promises,
// and against the rule that a pull which can finish does.
//
// It trusts the lab's own hashes and the hub's log. It uses what a node says
// about itself to hold the node to its word, and it excuses nothing that the
// history does not show.
package checker

import (
	"fmt"
	"io"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/lab/history"
)

// Rule is one thing that must hold. The first five are the promises, by number.
type Rule int

// The rules.
const (
	Identical Rule = 1 + iota
	SameIdentifier
	OriginBound
	Resumes
	NeverPartial
	Finishes
)

// Verdict is the outcome of one rule.
type Verdict struct {
	Rule  Rule   `json:"rule"`
	Title string `json:"title"`
	// Checked counts the cases that could have broken the rule. A rule with none
	// was not put to the test.
	Checked int `json:"checked"`
	// Violations says in a sentence each how the rule was broken.
	Violations []string `json:"violations,omitempty"`
}

// Result is the outcome of every rule.
type Result struct {
	Verdicts []Verdict `json:"verdicts"`
	// Budgets shows the working of the origin bound, for each site and file.
	Budgets []Budget `json:"budgets"`
}

// Check judges a history.
func Check(h *history.History) Result {
	x := history.NewIndex(h)
	result := Result{Budgets: budgets(x)}
	for _, rule := range []struct {
		rule  Rule
		title string
		check func(*history.Index, *Verdict)
	}{
		{Identical, "A complete file is identical to the origin", checkIdentical},
		{SameIdentifier, "One content has one identifier", checkIdentifiers},
		{OriginBound, "Origin bytes stay within 1.3 times each file", result.checkBudgets},
		{Resumes, "Held pieces are real, and never fetched again", checkResumes},
		{NeverPartial, "No partial file, and no quiet failure", checkNeverPartial},
		{Finishes, "No healthy pull fails or hangs", checkFinishes},
	} {
		v := Verdict{Rule: rule.rule, Title: rule.title}
		rule.check(x, &v)
		result.Verdicts = append(result.Verdicts, v)
	}
	return result
}

// Broken lists the rules that were broken.
func (r Result) Broken() []Rule {
	var rules []Rule
	for _, v := range r.Verdicts {
		if len(v.Violations) > 0 {
			rules = append(rules, v.Rule)
		}
	}
	return rules
}

// OK reports whether every rule held.
func (r Result) OK() bool { return len(r.Broken()) == 0 }

// String names the rule as the documents do.
func (r Rule) String() string {
	if r == Finishes {
		return "liveness"
	}
	return fmt.Sprintf("promise %d", int(r))
}

// Outcome is the verdict in a word or two.
func (v Verdict) Outcome() string {
	switch {
	case len(v.Violations) > 0:
		return "BROKEN"
	case v.Checked == 0:
		return "not tested"
	default:
		return "held"
	}
}

// Examples returns the first few violations, and a line that counts the rest.
func (v Verdict) Examples() []string {
	const few = 5
	if len(v.Violations) <= few+1 {
		return v.Violations
	}
	return append(v.Violations[:few:few], fmt.Sprintf("and %d more", len(v.Violations)-few))
}

// WriteText writes a line for each rule, and examples of what broke it.
func (r Result) WriteText(w io.Writer) error {
	var text strings.Builder
	for _, v := range r.Verdicts {
		fmt.Fprintf(&text, "%-9s  %-45s  %s", v.Rule, v.Title, v.Outcome())
		if v.Checked > 0 {
			fmt.Fprintf(&text, " (%s checked)", humanize.Comma(int64(v.Checked)))
		}
		text.WriteByte('\n')
		for _, violation := range v.Examples() {
			fmt.Fprintf(&text, "           - %s\n", violation)
		}
	}
	_, err := io.WriteString(w, text.String())
	return err
}

// require counts one case, and records a violation unless it holds.
func (v *Verdict) require(holds bool, format string, args ...any) {
	v.Checked++
	if !holds {
		v.Violations = append(v.Violations, fmt.Sprintf(format, args...))
	}
}

// size prints a count of bytes for people.
type size int64

func (s size) String() string { return humanize.IBytes(uint64(max(s, 0))) }

func describe(x *history.Index, p *history.Pull) string {
	return fmt.Sprintf("the pull of %s on %s at %.1f s", p.Target, p.Node, x.Clock(p.Start))
}

func short(hash string) string { return hash[:min(len(hash), 12)] }
