package conformance

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestHashPrintsOnlyTheIdentifier(t *testing.T) {
	folder, torrent := t.TempDir(), filepath.Join(t.TempDir(), "t.torrent")
	file := createPattern(t, folder+"/m.bin", 16385)
	equal(t, "file", mustKettle(t, "hash", file), "8bc4a1a68cef84fec5dfbfd405262c6083e1aebf3ac6619306496d76f529fa49")

	id := mustKettle(t, "hash", folder)
	equal(t, "torrent", mustKettle(t, "torrent", folder, "-o", torrent, "--webseed", "https://example.com/a,b/"), id)
	equal(t, "torrent read back", mustKettle(t, "hash", "--torrent", torrent), id)
}

func TestBadInputGetsOneLineAndExitsWith1(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, path := range []string{"good/m.bin", "newline/a\nb", "backslash/a\\b", "pipe/ok", "dangling/ok", "linked/ok", "git/.git/HEAD"} {
		createPattern(t, path, 300_000)
	}
	createPattern(t, "nothing/zero", 0)
	must(t, syscall.Mkfifo("pipe/fifo", 0o644))
	must(t, os.Symlink("gone", "dangling/link"))
	must(t, os.Symlink("../good", "linked/link"))
	mustKettle(t, "torrent", "good/m.bin", "-o", "damaged")
	damaged := readFile(t, "damaged")
	damaged[len(damaged)-5] ^= 1
	must(t, os.WriteFile("damaged", damaged, 0o644))

	for line, want := range map[string]string{
		"hash absent":                            `"absent": no such file`,
		"hash newline":                           `"newline/a\nb": a path may not contain a control character`,
		"hash backslash/":                        `"backslash/a\\b": a path may not contain a backslash`,
		"hash pipe":                              `"pipe/fifo": not a regular file`,
		"hash pipe/fifo":                         `"pipe/fifo": not a regular file`,
		"hash /dev/zero":                         `"/dev/zero": not a regular file`,
		"hash dangling":                          `"dangling/link": a symbolic link must lead to`,
		"hash linked":                            `"linked/link": a symbolic link must lead to`,
		"hash git":                               `"git": a release needs at least one file`,
		"hash --torrent damaged":                 `"damaged": not a canonical manifest: the piece hashes do not lead to`,
		"hash --torrent good/m.bin":              `"good/m.bin": not a canonical manifest: at byte 0`,
		"torrent nothing -o out":                 `"nothing": a torrent needs at least one byte`,
		"torrent nothing/zero -o out":            `"nothing/zero": a torrent needs at least one byte`,
		"torrent good -o absent/out":             `"absent/out": its folder does not exist`,
		"torrent good -o good/m.bin":             `"good/m.bin": the output may not replace`,
		"torrent good/m.bin -o good/m.bin":       `"good/m.bin": the output may not replace`,
		"torrent good -o out --webseed host/dir": `"host/dir": it must be an http`,
	} {
		stdout, stderr, code := kettle(strings.Fields(line)...)
		if code != 1 || stdout != "" || strings.Count(stderr, "\n") != 1 || !strings.Contains(stderr, want) {
			t.Errorf("kettle %s: exit %d, stdout %q, stderr %q; want exit 1 and one line with %s", line, code, stdout, stderr, want)
		}
	}
	if _, err := os.Stat("out"); err == nil {
		t.Error("a failed command left a torrent behind")
	}
}
