//go:build linux

package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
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

// The package is built by the real recipe around a stand-in binary, and installed by the real dpkg, in a root of its own.
func TestTheDebianPackageUpgradesUnattendedAndKeepsTheSettings(t *testing.T) {
	if _, err := exec.LookPath("dpkg"); err != nil || os.Geteuid() != 0 {
		cluster.Missing(t, "dpkg, and root to change its root")
	}
	t.Parallel()
	const script = `
		nfpm=$(cd "$repository" && go tool -n -modfile=tools/package.mod nfpm)
		cp -r "$repository/deploy" "$repository/LICENSE" "$repository/CHANGELOG.md" .
		mkdir -p docs dist root/dev root/usr/bin root/var/lib/dpkg/info root/var/lib/dpkg/updates
		touch docs/page dist/kettle-linux-all dist/completion.bash dist/completion.zsh dist/completion.fish root/var/lib/dpkg/status
		for program in /bin/sh /bin/cp /bin/rm /bin/find; do cp -L --parents $program $(ldd $program | grep -o '/[^ ]*') root; done
		printf '#!/bin/sh\n' | install /dev/stdin root/usr/bin/getent
		dpkg() { PATH=$PATH:/usr/sbin:/sbin command dpkg --root="$PWD/root" --log=/dev/null --force-depends --refuse-confold "$@" </dev/null; }
		release() { ARCH=all VERSION=$1 "$nfpm" package --config deploy/nfpm.yaml --target $1.deb && dpkg --refuse-downgrade -i $1.deb; }
		settings=root/etc/kettle/kettle.toml

		release 1.0.0-dev.5+abcdef0
		cmp deploy/systemd/kettle.toml $settings
		echo 'site = "paris"' >$settings
		echo '# A new comment.' >>deploy/systemd/kettle.toml
		release 1.0.0
		cmp deploy/systemd/kettle.toml root/usr/share/kettle/kettle.toml
		test "$(cat $settings)" = 'site = "paris"'
		dpkg --purge kettle
		test ! -e $settings

		release 1.0.0
		mkdir -p root/var/lib/kettle
		mount -t tmpfs none root/var/lib/kettle
		touch root/var/lib/kettle/site
		dpkg --purge kettle
		test ! -e root/var/lib/kettle/site`
	repository, err := filepath.Abs("../..")
	if err != nil {
		t.Fatal(err)
	}
	cmd := exec.Command("unshare", "--mount", "sh", "-eux", "-c", script)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "repository="+repository)
	if output, err := cmd.CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, output)
	}
}
