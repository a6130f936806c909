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
	must(t, c.Save(branch, forged(truth), nil))
	must(t, c.Correct(branch, truth.Commit, truth.Sum(), truth.Taken))
	lacks(t, c, branch)

	must(t, c.Save(branch, truth, nil))
	must(t, c.Correct(branch, truth.Commit, truth.Sum(), truth.Taken))
	recalls(t, c, branch, truth)
}

func TestACorrectionOverrulesAWrongClock(t *testing.T) {
	c, latest := open(t, t.TempDir()), listing(2, 20)
	must(t, c.Save(branch, listing(1, 2e9), nil))
	must(t, c.Correct(branch, latest.Commit, latest.Sum(), latest.Taken))
	if _, ok := c.Search(branch, every); !ok {
		t.Error("the old commit is no longer there to stand in")
	}
	must(t, c.Save(branch, latest, nil))
	recalls(t, c, branch, latest)
}

func TestAListingIsOneHubsWord(t *testing.T) {
	c, truth := open(t, t.TempDir()), listing(1, 10)
	must(t, c.Save(branch, forged(truth), nil)) // with no hub
	c.UseHub("first")
	if _, ok := c.Search(branch, every); !ok {
		t.Error("a listing of no hub is not recalled")
	}
	must(t, c.Save(branch, truth, nil))
	if got, _ := c.Search(branch, every); got.Sum() != truth.Sum() {
		t.Errorf("the files are %v", got.Files)
	}
	c.UseHub("second")
	if _, ok := c.Search(branch, every); ok {
		t.Error("the word of the node's former hub is recalled")
	}
}
