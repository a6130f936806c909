package pull

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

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

// A claim holds the slow pull just before its write, and a rival runs from start to end in that gap.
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
	if _, err := os.Lstat(filepath.Join(to, "_SUCCESS")); err == nil && isMix {
		t.Error("both pulls have ended, and _SUCCESS is beside a file of each")
	}
}

// atMarker is an observer that calls a function once a marker is in place.
type atMarker struct {
	cues
	call func()
}

func (a atMarker) Placed(f File) {
	if a.cues.Placed(f); f.Path == "_SUCCESS" {
		a.call()
	}
}

// Whether or not the marker is its own, a pull that has placed one must hold off any change until it has checked its files.
func TestNoFileChangesWhileAPullMarksItsFolder(t *testing.T) {
	to, data := t.TempDir(), t.TempDir()
	defer (&localtest.Node{Commit: strings.Repeat("1", 40), Files: map[string]string{"_SUCCESS": "", "a": "1"}}).Serve(t, data)()
	asked := 0
	o := atMarker{call: func() {
		asked++
		ended, end := context.WithCancel(t.Context())
		end()
		if err := (&turns{path: to}).take(ended, changing, func() error { return nil }); err == nil {
			t.Error("a rival may change a file")
		}
	}}
	for range 2 {
		request := Request{Target: source.Target{Repo: "org/model", Revision: source.DefaultRevision}, To: to}
		_, err := New(request, o).Run(t.Context(), local.Client{Data: data})
		check(t, err)
	}
	if asked != 2 {
		t.Errorf("%d markers were placed", asked)
	}
}

func TestAPullThatIsOvertakenPlacesNoMarkerEvenForAMoment(t *testing.T) {
	to, data, configPlaced := t.TempDir(), t.TempDir(), make(chan struct{})
	node := &localtest.Node{Commit: strings.Repeat("1", 40), Files: map[string]string{"_SUCCESS": "", "config": "1", "weights": "1"}}
	node.OnSealed = func(_ context.Context, e source.Entry, _ string) error {
		if e.Path != "weights" {
			return nil
		}
		<-configPlaced
		return os.WriteFile(filepath.Join(to, "config"), []byte("22"), 0)
	}
	defer node.Serve(t, data)()
	o := atMarker{cues{configPlaced: configPlaced}, func() { t.Error("a mix is marked") }}
	request := Request{Target: source.Target{Repo: "org/model", Revision: source.DefaultRevision}, To: to}
	if _, err := New(request, o).Run(t.Context(), local.Client{Data: data}); err == nil {
		t.Error("the pull succeeds")
	}
}

func TestAMarkerThatAnotherMachinePlacesDuringAChangeIsRemoved(t *testing.T) {
	files := []source.Entry{{Path: "_SUCCESS"}}
	f := newFolder(t.TempDir(), Request{Target: source.Target{Repo: "org/model"}}, source.Listing{Files: files}, files, cues{})
	defer f.found.close()
	f.markers = f.findMarkers(files)
	check(t, f.change(t.Context(), []string{"step/a"}, nil, func() error { return os.WriteFile(filepath.Join(f.path, "_SUCCESS"), nil, 0o644) }))
	if f.has("_SUCCESS") {
		t.Error("the marker stays")
	}
}

func TestARivalThatSeesNoLockMarksNoMixEvenForAMoment(t *testing.T) {
	to, data, target := t.TempDir(), t.TempDir(), source.Target{Repo: "org/model", Revision: source.DefaultRevision}
	defer (&localtest.Node{Commit: strings.Repeat("2", 40), Files: map[string]string{"_SUCCESS": "", "a": "2", "b": "2"}}).Serve(t, data)()
	files := []source.Entry{{Path: "_SUCCESS"}}
	f := newFolder(to, Request{Target: target}, source.Listing{Files: files}, files, cues{})
	defer f.found.close()
	f.markers = f.findMarkers(files)
	f.markers.turns.path = t.TempDir() // As on NFS, the rival does not see this pull's flag.
	var bug error
	check(t, f.change(t.Context(), []string{"a"}, nil, func() error {
		_, err := New(Request{Target: target, To: to}, cues{}).Run(t.Context(), local.Client{Data: data})
		check(t, errors.Join(err, os.WriteFile(filepath.Join(to, "a"), []byte("1"), 0o644)))
		if f.has("_SUCCESS") {
			bug = errors.New("_SUCCESS is beside a file of each revision")
		}
		return nil
	}))
	knownissue.Expect(t, bug)
}

func TestTurnsOfOneKindOverlapAndAStoppedRivalIsWaitedForOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, held := range []int64{changing, marking} {
			dir, told := t.TempDir(), false
			ours := &turns{path: dir, waiting: func() { told = true }}
			wait := func(kind int64) time.Duration {
				began := time.Now()
				check(t, ours.take(t.Context(), kind, func() error { return nil }))
				return time.Since(began)
			}
			check(t, (&turns{path: dir}).take(t.Context(), held, func() error {
				other := changing + marking - held
				if same, first, second := wait(held), wait(other), wait(other); same > 0 || first < claimPatience || second > 0 || !told {
					t.Errorf("beside a turn of kind %d, the waits are %v, %v and %v, and the user is told: %v", held, same, first, second, told)
				}
				return nil
			}))
			if ours.gaveUp.Store(false); wait(changing)+wait(marking) > 0 {
				t.Errorf("a turn of kind %d outlasts its end", held)
			}
		}
	})
}
