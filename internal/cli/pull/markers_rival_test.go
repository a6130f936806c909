package pull

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// cues is an observer that closes a channel when "config" is placed, and calls a function when its pull waits for a claim.
type cues struct {
	configPlaced chan struct{}
	atClaim      func()
}

func (cues) Waiting(string)       {}
func (cues) Planned(Plan)         {}
func (cues) Progress(status.File) {}

func (c cues) Placed(f File) {
	if f.Path == "config" {
		close(c.configPlaced)
	}
}

func (c cues) Note(text string) {
	if c.atClaim != nil && strings.HasPrefix(text, "Another pull is copying") {
		c.atClaim()
	}
}

// A claim holds the slow pull between its look for markers and its write, and a rival runs from start to end in that gap.
func TestAPullThatIsOvertakenJustBeforeAWriteLeavesNoMarkedMix(t *testing.T) {
	to, held := claimedFolder(t)
	deliver := func(version, weights string, o cues) error {
		node := &localtest.Node{Commit: strings.Repeat(version, 40), Files: map[string]string{"_SUCCESS": "", "config": version, "weights": weights}}
		data := t.TempDir()
		defer node.Serve(t, data)()
		request := Request{Target: source.Target{Repo: "org/model", Revision: source.DefaultRevision}, To: to, Copy: true}
		_, err := New(request, o).Run(t.Context(), local.Client{Data: data})
		return err
	}
	slow, rival := cues{configPlaced: make(chan struct{})}, errors.New("the rival has not run")
	slow.atClaim = func() {
		<-slow.configPlaced
		held.release()
		rival = deliver("2", "later", cues{configPlaced: make(chan struct{})})
	}
	ended := deliver("1", weights, slow)
	check(t, rival)
	config, err := os.ReadFile(filepath.Join(to, "config"))
	check(t, err)
	placed, err := os.ReadFile(filepath.Join(to, "weights"))
	check(t, err)
	isMix := (string(config) == "1") != (string(placed) == weights)
	if isMix && ended == nil {
		t.Error("the slow pull reports a mix as whole")
	}
	var bug error
	if _, err := os.Lstat(filepath.Join(to, "_SUCCESS")); err == nil && isMix {
		bug = errors.New("both pulls have ended, and _SUCCESS is beside a file of each")
	}
	knownissue.Expect(t, bug)
}
