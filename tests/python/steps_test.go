package python

import (
	"path/filepath"
	"strconv"
	"testing"
)

func TestTensorsGoFromATrainersMemoryIntoAWorkers(t *testing.T) {
	s := newSite(t, 2)
	script, err := filepath.Abs("steps.py")
	s.Must(err)
	s.on(0).Run(0, s.python, "-W", "error", script, strconv.Itoa(s.Nodes[1].PID()))
}
