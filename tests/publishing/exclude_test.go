package publishing

import (
	"os"
	"strings"
	"syscall"
	"testing"
)

func TestAPublishIgnoresWhatItExcludesAndNamesAnEmptyFolder(t *testing.T) {
	f := start(t, 2, 0)
	dir := f.write(checkpoint("one"))
	for _, folder := range []string{"/wandb/run-1", "/logs"} {
		f.Must(os.MkdirAll(dir+folder, 0o755))
	}
	f.Must(os.Symlink("run-1", dir+"/wandb/latest-run"))
	f.Must(os.Symlink("nowhere", dir+"/dangling.tmp"))
	f.Must(syscall.Mkfifo(dir+"/pipe.tmp", 0o644))
	said := f.kettle(0, f.here[0], "publish", dir, "team/policy@v1", "--exclude", "wandb/", "--exclude", "*.tmp").Stderr
	if !strings.Contains(said, `empty folder "logs"`) || strings.Contains(said, "wandb") {
		t.Errorf("the publish said:\n%s", said)
	}
	f.expect(f.here[1], "team/policy", "one")
}
