package streams

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// retire publishes two later steps with --keep 1. The step just before the newest is spared for a while anyway.
func (s *site) retire(publisher *cluster.Node) {
	next := s.TempDir()
	for later := range 2 {
		s.Must(os.WriteFile(filepath.Join(next, "model.safetensors"), tinyShard(later), 0o644))
		s.on(publisher).Run(0, "kettle", "publish", next, fmt.Sprint("team/policy@later-", later), "--keep", "1")
	}
}

func TestARetiredStepStaysForAsLongAsItIsOpen(t *testing.T) {
	t.Parallel()
	const never = 1000
	for name, c := range map[string]struct {
		tensors int
		options []string
		// idle is how long the worker rests before its step is retired.
		idle    time.Duration
		restart bool
		inJob   bool
	}{
		"only opened":             {tensors: never, options: []string{"--pause-when-open"}},
		"only opened, restarted":  {tensors: never, options: []string{"--pause-when-open"}, restart: true},
		"half read, restarted":    {tensors: 1, restart: true},
		"read again with tensors": {tensors: 1, options: []string{"--again"}},
		"not yet opened in a job": {tensors: never, inJob: true},
		// A stream's files stay in use for 5 s after its end.
		"after an early break": {tensors: never, options: []string{"--peek", "--pause-when-open"}, idle: 6 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 0, nil)
			publisher := s.publish()
			worker, step := s.joinAsWorker(), s.stored(publisher)
			if c.inJob {
				s.launcher = []string{"kettle", "run", "--stream", s.target, "--"}
			}
			l := s.begin(worker, c.tensors, c.options...)
			if !c.inJob {
				l.step()
			}
			time.Sleep(c.idle)
			s.retire(publisher) // That ends once the publisher has removed what it does not spare.
			isStored := func(path string) bool { return slices.Contains(s.stored(publisher), path) }
			if gone := slices.DeleteFunc(slices.Clone(step), isStored); len(gone) > 0 || len(step) == 0 {
				t.Fatalf("of %d files, the publisher has removed %s", len(step), gone)
			}
			if c.restart {
				worker.Stop()
				worker.Boot()
			}
			finish(0, l)
		})
	}
}

func TestOnlyAStreamThatHasOpenedARetiredStepMayOpenItAgain(t *testing.T) {
	s := newSite(t, 0, nil)
	publisher := s.publish()
	worker := s.joinAsWorker()
	l := s.begin(worker, 1000, "--pause-when-open")
	l.step()
	s.retire(publisher)
	s.load(s.on(worker), 3, s.target)
	s.on(publisher).Run(0, "kettle", "unpublish", s.target)
	worker.Stop()
	worker.Boot()
	finish(8, l)
}
