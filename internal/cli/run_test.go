package cli

import (
	"context"
	"testing"
	"time"
)

func TestAJobWhoseTimeRunsOutAfterItsPullHasTimedOut(t *testing.T) {
	t.Setenv("KETTLE_DATA", t.TempDir())
	t.Setenv("KETTLE_SITE", "a")
	ctx, cancel := context.WithTimeout(t.Context(), 0)
	defer cancel()
	if _, err := jobHubs(ctx, newRunCommand(), time.Second); exitCode(err) != 5 {
		t.Errorf("it exits %d: %v", exitCode(err), err)
	}
}
