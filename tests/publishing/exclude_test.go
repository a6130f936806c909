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

func TestAPublishRefusesALinkThatMayHideFilesWhichItIncludes(t *testing.T) {
	f := start(t, 2, 0)
	elsewhere := f.write(map[string][]byte{"model.bin": []byte("weights")})
	for _, destination := range []string{elsewhere, "/not/mounted"} {
		dir := f.write(map[string][]byte{"index.json": []byte("{}")})
		f.Must(os.Symlink(destination, dir+"/unet"))
		for _, pattern := range []string{"unet/*", "*.bin", "unet/model.bin"} {
			f.refused(invalid, f.here[0], "publish "+dir+" team/policy@v1 --include *.json --include "+pattern, "symbolic link")
		}
		f.kettle(0, f.here[0], "publish", dir, "team/policy@v1", "--include", "index.json")
		f.kettle(0, f.here[0], "publish", dir, "team/policy@v1", "--exclude", "unet")
	}
}

func TestAPublishIgnoresALinkToAFolderWhoseFilesItExcludes(t *testing.T) {
	f := start(t, 2, 0)
	dir := f.write(checkpoint("one"))
	f.Must(os.Symlink(f.write(map[string][]byte{"model.bin": []byte("weights")}), dir+"/unet"))
	for _, pattern := range []string{"unet/*", "unet/"} {
		f.kettle(0, f.here[0], "publish", dir, "team/policy@v1", "--exclude", pattern)
	}
	f.refused(invalid, f.here[0], "publish "+dir+" team/policy@v2 --exclude unet/*.bin", "symbolic link")
	f.expect(f.here[1], "team/policy", "one")
}
