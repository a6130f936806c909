//go:build linux

package operations

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

func TestAStoppedMachineIsMissedThoughAnotherHasMovedToItsAddress(t *testing.T) {
	s := newSite(t, 5, soonDead, repo("org/a", 1, 1000))
	s.awaitRosters(s.nodes...)
	s.pullAll("org/a")()
	operator, mover := s.nodes[0], s.nodes[3]
	off := s.lose((*node).stop)
	mover.stop()
	mover.listen, off.listen = off.listen, mover.listen
	mover.start()
	s.awaitWhole()
	for _, action := range []string{"pin", "unpin"} {
		s.contains(operator.run(5, action, "org/a", "--all"), mover.listen, "it has left its site")
	}
	operator.run(0, "unpin", "org/a", "--host", mover.listen)

	s.nodes = append(s.nodes, off)
	off.start()
	s.awaitWhole()
	s.contains(operator.run(0, "pin", "org/a", "--all"), "on 5 machines")
}

func TestAReinstalledMachineNeedsNoOperator(t *testing.T) {
	s := newSite(t, 4, soonDead, repo("org/a", 1, 1000))
	s.awaitRosters(s.nodes...)
	s.pullAll("org/a")()
	operator, n := s.nodes[0], s.nodes[3]
	operator.run(0, "pin", "org/a", "--all")
	n.stop()
	s.check(os.RemoveAll(n.data()))
	n.start()
	s.awaitWhole()
	n.pull("org/a")()
	s.contains(operator.run(0, "pin", "org/a", "--all"), "on 4 machines")
	operator.run(0, "rm", operator.addNote(), "--all")
}

func TestAnIdentifierIsNotDeniedWhileAnEmptyDiskHasItsAddersAddress(t *testing.T) {
	s := newSite(t, 4, soonDead)
	s.awaitRosters(s.nodes...)
	operator, adder := s.nodes[0], s.nodes[3]
	id, aside := adder.addNote(), adder.data()+".aside"
	adder.stop()
	s.check(os.Rename(adder.data(), aside))
	adder.start()
	s.awaitWhole()
	s.contains(operator.run(5, "rm", id, "--all"), adder.listen, "kettle give-up")

	adder.stop()
	s.check(os.RemoveAll(adder.data()))
	s.check(os.Rename(aside, adder.data()))
	adder.start()
	s.awaitWhole()
	s.contains(operator.run(0, "rm", id, "--all"), "Found on 1 of 4 machines")
}

// addNote adds a folder with one small file, and returns its identifier.
func (n *node) addNote() (id string) {
	n.site.check(os.Mkdir(filepath.Join(n.dir, "note"), 0o755))
	n.site.check(os.WriteFile(filepath.Join(n.dir, "note", "text"), []byte(n.listen), 0o644))
	return regexp.MustCompile(`\S*[0-9a-f]{64}`).FindString(n.run(0, "add", "note"))
}
