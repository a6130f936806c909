package python

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestTensorsGoFromATrainersMemoryIntoAWorkers(t *testing.T) {
	s := newSite(t, 2)
	script, err := filepath.Abs("steps.py")
	s.Must(err)
	s.on(0).Run(0, s.python, "-W", "error", script, strconv.Itoa(s.Nodes[1].PID()))
	log, err := os.ReadFile(s.Nodes[0].Log)
	s.Must(err)
	for _, command := range []string{"alias team/pick@best 2", "alias team/pick@best --remove"} {
		if !strings.Contains(string(log), command) {
			t.Errorf("the log does not say who ran %q", command)
		}
	}
}

func TestStepsStayExactAndInOrderWhileDaemonsAreKilled(t *testing.T) {
	const steps, kills = 40, 6
	s, seed := newSite(t, 4), rand.Uint64()
	script, err := filepath.Abs("faults.py")
	s.Must(err)
	t.Log("seed", seed)
	random := rand.New(rand.NewPCG(seed, 0))
	worker := s.on(1).Start(s.python, script, "worker", strconv.Itoa(steps))
	trainer := s.on(0).Start(s.python, script, "trainer", strconv.Itoa(steps))
	for i := range kills {
		s.Await("the trainer has gone on", func() bool {
			return len(strings.Fields(s.on(3).Start("kettle", "tags", "team/faults")().Stdout)) > i*steps/kills
		})
		time.Sleep(time.Duration(random.IntN(100)) * time.Millisecond)
		victim := s.Nodes[i%3]
		victim.Kill()
		victim.Boot()
	}
	for _, result := range []cluster.Result{trainer(), worker()} {
		if result.Code != 0 {
			t.Errorf("a program exited with %d:\n%s", result.Code, result.Stderr)
		}
	}
	if tags := strings.Fields(s.on(3).Run(0, "kettle", "tags", "team/faults").Stdout); len(tags) != steps || tags[steps-1] != strconv.Itoa(steps-1) {
		t.Errorf("the tags are %q", tags)
	}
}

func TestNoFailedStepIsLostOrHangsItsProgram(t *testing.T) {
	s := newSite(t, 2)
	s.on(0).Run(0, s.python, "-W", "error", s.script("failures.py"))
}

func TestRanksThatAreOneCallApartSaveALastStep(t *testing.T) {
	s := newSite(t, 2)
	s.on(0).Run(0, s.python, s.script("apart.py"))
}
