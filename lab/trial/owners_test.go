package trial

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/history"
)

func TestOnlyAFileThatCannotBeBorrowedMayCostAnotherCopy(t *testing.T) {
	public, both, red, blue := tokens, tokens[1:], tokens[1:2], tokens[2:]
	for name, c := range map[string]struct {
		// Three repositories list the file. The first is pulled with the red token, the second with the blue, and the third never.
		readers [3][]string
		copies  int64
	}{
		"all are public":                    {[3][]string{public, public, public}, 0},
		"nobody asks for the private one":   {[3][]string{public, public, red}, 0},
		"each caller may read both":         {[3][]string{both, both, red}, 0},
		"the second caller is refused":      {[3][]string{red, red, public}, 0},
		"each caller may read only its own": {[3][]string{red, blue, red}, 1},
		"a public one has the private file": {[3][]string{both, public, red}, 1},
	} {
		r := record{heads: map[string][]head{}}
		for i, repo := range repos {
			r.heads[repo] = []head{{Release: release("file"), readers: c.readers[i]}}
		}
		for i, token := range both {
			r.add(&call{Step: Step{Do: "pull", Target: repos[i], Token: token}, span: span{100 * s, 101 * s}})
		}
		sent := []history.Response{{File: "file", Sent: 3}}
		if r.waiveOtherOwners(sent); sent[0].Spared != c.copies {
			t.Errorf("if %s, %d copies are waived; want %d", name, sent[0].Spared, c.copies)
		}
	}
}
