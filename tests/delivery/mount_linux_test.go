package delivery

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestAMountedJobSharesAPinnedFileAndCannotWriteToIt(t *testing.T) {
	m, _ := newTightMachine(t, public)
	root := m.user(0)
	root.Run(0, "kettle", "pull", public.Name, "--to", "got")
	root.Run(0, "kettle", "pin", public.Name)

	// The folder is empty for a process outside the job, such as a container's daemon, which could mount it writable.
	script := fmt.Sprintf(`cd "$KETTLE_PATH" && stat -c %%h %[1]s && ls /proc/%[2]d/root"$KETTLE_PATH" && cp -r . "$HOME/seen" &&
		! (echo tuned >%[1]s) && ! (echo tuned >"$(echo "$HF_HUB_CACHE"/models--org--public/snapshots/*)/%[1]s")`, shard, os.Getpid())
	r := root.Run(0, "kettle", "run", "--mount", public.Name, "--", "sh", "-c", script)
	if r.Stdout != "2" || strings.Count(r.Stderr, "Read-only file system") != 2 {
		t.Errorf("the weights are a copy, can be written to, or show outside the job: %+v", r)
	}
	m.Holds(filepath.Join(root.Home, "seen"), public.Name)
	root.Run(0, "kettle", "verify", public.Name)
	if r := m.user(aliceUID).Start("kettle", "run", "--mount", public.Name, "--", "true")(); !strings.Contains(r.Stderr, "as root") {
		t.Errorf("a user who may not mount got %+v", r)
	}
}
