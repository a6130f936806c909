package job

import (
	"os"
	"os/exec"
	"slices"
	"testing"
)

func TestAGlanceFindsANewWorkerAndASurveyForgetsAnEndedOne(t *testing.T) {
	f := newFamily()
	f.survey()
	// On a busy machine, too many others may begin between the worker and the glance. That is left to the next survey.
	for {
		worker := exec.CommandContext(t.Context(), "sleep", "300")
		if err := worker.Start(); err != nil {
			t.Fatal(err)
		}
		pid, grown := worker.Process.Pid, f.glance()
		later := newestProcess() - pid
		found := slices.Contains(f.descendants(), pid)
		_, _ = worker.Process.Kill(), worker.Wait()
		if f.survey(); slices.Contains(f.descendants(), pid) || slices.Contains(f.descendants(), os.Getppid()) {
			t.Fatalf("after the end of %d, the descendants are %v", pid, f.descendants())
		}
		if found && grown {
			return
		} else if later == -pid || 0 <= later && later < maxGlanced {
			t.Fatalf("a glance has missed %d, after which %d more began", pid, later)
		}
	}
}
