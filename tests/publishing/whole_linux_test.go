package publishing

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPublishNamesWhatItLeavesOut(t *testing.T) {
	f := start(t, 2, 0)
	files := checkpoint("one")
	files["optimizer/.cache/moments.bin"], files[".git"] = []byte("moments"), []byte("gitdir")
	r := f.kettle(0, f.here[0], "publish", f.write(files), "team/policy@v1", "--json")
	if !strings.Contains(r.Stderr, `"optimizer/.cache" was left out`) || !strings.Contains(r.Stderr, `".git" was left out`) ||
		!strings.Contains(r.Stdout, `"left_out":[".git","optimizer/.cache"]`) {
		t.Errorf("%+v", r)
	}
}

func TestAFileThatIsLongerThanItsSizeIsRefused(t *testing.T) {
	f := start(t, 2, 0, "--bootstrap-expect", "2")
	dir := f.write(checkpoint("one"))
	f.Must(os.Symlink("/proc/version", filepath.Join(dir, "notes.txt"))) // Its size is zero.
	f.refused(corrupt, f.here[0], "publish "+dir+" team/policy@v1", "notes.txt", "more than the 0 bytes")
	f.refused(corrupt, f.here[0], "add "+dir, "notes.txt", "more than the 0 bytes")
	f.refused(notFound, f.here[1], "pull team/policy@v1")
}
