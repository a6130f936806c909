package config

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func readProjectFile(t *testing.T, path string) string {
	text, err := os.ReadFile("../../../" + path)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// mayWrite applies systemd.exec(5) to a unit with ProtectSystem=strict, and its drop-ins.
func mayWrite(unit, folder string) bool {
	values := func(name string) (values []string) {
		for _, line := range regexp.MustCompile(`(?m)^`+name+`=(.*)$`).FindAllStringSubmatch(unit, -1) {
			values = append(values, strings.Fields(line[1])...)
		}
		return values
	}
	isUnder := func(dir string) bool { return strings.HasPrefix(folder+"/", dir+"/") }
	// Any other value hides these, and nothing under a hidden folder can be opened again.
	hides := func(value string) bool { return value != "read-only" && value != "no" }
	if slices.ContainsFunc([]string{"/home", "/root", "/run/user"}, isUnder) && slices.ContainsFunc(values("ProtectHome"), hides) {
		return false
	}
	return slices.ContainsFunc(values("ReadWritePaths"), isUnder) ||
		slices.ContainsFunc(values("StateDirectory"), func(name string) bool { return isUnder("/var/lib/" + name) })
}

func TestTheUnitCanBeGivenADataFolderUnderHome(t *testing.T) {
	unit := readProjectFile(t, "deploy/systemd/kettle.service")
	if mayWrite(unit, "/home/kettle") || !mayWrite(unit+"ReadWritePaths=/home/kettle\n", "/home/kettle") {
		t.Error("ReadWritePaths= does not decide whether the daemon can write there")
	}
}

// This does to the package's files what the guide says.
func TestTheSlurmGuideSetsUpThePackage(t *testing.T) {
	_, guide, _ := strings.Cut(readProjectFile(t, "docs/guides/slurm.md"), "## Setting up the cluster")
	file, unit := readProjectFile(t, "deploy/systemd/kettle.toml"), readProjectFile(t, "deploy/systemd/kettle.service")
	for _, setting := range regexp.MustCompile(`(?m)^    (([a-z-]+) = .*)$`).FindAllStringSubmatch(guide, -1) {
		if strings.Contains(guide, "has a `"+setting[2]+"` already") {
			file = regexp.MustCompile(`(?m)^`+setting[2]+` = .*$`).ReplaceAllString(file, "")
		}
		file += setting[1] + "\n"
	}
	for _, dropIn := range regexp.MustCompile(`printf '(.*)' > /etc/systemd/system/kettle.service.d/\S+\.conf`).FindAllStringSubmatch(guide, -1) {
		unit += strings.ReplaceAll(dropIn[1], `\n`, "\n")
	}
	settings, err := load(t, file)
	if err != nil {
		t.Fatal(err)
	}
	if !mayWrite(unit, settings.Data) || !strings.Contains(guide, "install -d -o kettle -g kettle "+settings.Data+"\n") {
		t.Errorf("the daemon cannot write to %s", settings.Data)
	}
}
