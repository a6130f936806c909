//go:build linux

package operations

import (
	"os"
	"regexp"
	"strings"
	"testing"
)

func TestThePackagesNameOnlyWhatTheyInstall(t *testing.T) {
	read := func(name string) string {
		text, err := os.ReadFile("../../deploy/" + name)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	for _, name := range []string{"kettle.service", "kettle.socket", "kettle.toml"} {
		text := read("systemd/" + name)
		if !strings.Contains(read("nfpm.yaml"), "deploy/systemd/"+name) {
			t.Errorf("the packages lack %s", name)
		}
		for _, page := range regexp.MustCompile(`/usr/share/doc/kettle/(\S+\.md)`).FindAllStringSubmatch(text, -1) {
			if _, err := os.Stat("../../" + page[1]); err != nil {
				t.Errorf("%s names %s, which is not installed", name, page[0])
			}
		}
		for _, program := range regexp.MustCompile(`(?m)^Exec\w+=(\S+)`).FindAllStringSubmatch(text, -1) {
			if program[1] != "/usr/bin/kettle" && program[1] != "/bin/sh" {
				t.Errorf("%s runs %s, which a machine may lack", name, program[1])
			}
		}
	}
}
