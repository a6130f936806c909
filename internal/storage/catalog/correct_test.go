package catalog

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

// forged returns a listing with one file more.
func forged(l source.Listing) source.Listing {
	l.Files = append(l.Files, source.Entry{Path: "rogue.py", Key: l.Files[0].Key})
	return l
}

func TestACorrectionForgetsAFalseFileList(t *testing.T) {
	c, truth := open(t, t.TempDir()), listing(1, 10)
	must(t, c.Save(branch, nobody, forged(truth), nil))
	must(t, c.Correct(branch, truth.Commit, truth.Sum(), truth.Taken))
	lacks(t, c, branch, nobody)

	must(t, c.Save(branch, nobody, truth, nil))
	must(t, c.Correct(branch, truth.Commit, truth.Sum(), truth.Taken))
	recalls(t, c, branch, nobody, truth)
}

func TestACorrectionOverrulesAWrongClock(t *testing.T) {
	c, latest := open(t, t.TempDir()), listing(2, 20)
	must(t, c.Save(branch, nobody, listing(1, 2e9), nil))
	must(t, c.Correct(branch, latest.Commit, latest.Sum(), latest.Taken))
	if _, ok := c.Recall(branch, nobody); !ok {
		t.Error("the old commit is no longer there to stand in")
	}
	must(t, c.Save(branch, nobody, latest, nil))
	recalls(t, c, branch, nobody, latest)
}

func TestAListingIsOneHubsWord(t *testing.T) {
	c, truth := open(t, t.TempDir()), listing(1, 10)
	must(t, c.Save(branch, nobody, forged(truth), nil)) // with no hub
	c.UseHub("first")
	if _, ok := c.Recall(branch, nobody); !ok {
		t.Error("a listing of no hub is not recalled")
	}
	must(t, c.Save(branch, nobody, truth, nil))
	if got, _ := c.Recall(branch, nobody); got.Sum() != truth.Sum() {
		t.Errorf("the files are %v", got.Files)
	}
	c.UseHub("second")
	if _, ok := c.Recall(branch, nobody); ok {
		t.Error("the word of the node's former hub is recalled")
	}
}
