package streams

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestEachMethodOfARelease(t *testing.T) {
	s := newSite(t, 0, nil)
	other := s.join()
	s.on(s.join(noDisk...)).Run(0, s.python, s.script("methods.py"), other.Data)
}

func TestASliceMovesLittleElseAndNothingIsStored(t *testing.T) {
	s := newSite(t, 1, nil)
	n := s.join()
	s.load(s.on(n), 0, model, "--layers", "10:18")
	if got := s.received(n); got > 0.25*1.1 || len(s.stored(n)) > 0 {
		t.Errorf("a quarter of the layers took %.2f of the model, and left %d files", got, len(s.stored(n)))
	}
}

func TestRanksShareOneCopy(t *testing.T) {
	s := newSite(t, 1, nil)
	n := s.join("--quota", "4MiB")
	var ranks []*loader
	for rank := range 4 {
		ranks = append(ranks, s.begin(n, 1000, "--rank", fmt.Sprint(rank, "/4")))
	}
	if finish(0, ranks...); s.received(n) > 1.05 {
		t.Errorf("four ranks took %.2f copies", s.received(n))
	}
}

func TestAStoredModelIsReadFromTheDiskAndRepaired(t *testing.T) {
	s := newSite(t, 2, nil)
	n := s.Nodes[1]
	before := s.received(n)
	if s.load(s.on(n), 0, model); s.received(n) != before {
		t.Error("the load has fetched something")
	}
	s.damage(n)
	s.load(s.on(n), 0, model, "--rank", "1/3")
	s.expectOneCopyFromTheHub()
}

func TestAHoldersDamagedCopyGivesNoWrongByte(t *testing.T) {
	s := newSite(t, 2, nil)
	s.damage(s.Nodes[0])
	s.load(s.on(s.join(noDisk...)), 0, model)
}

func TestFilesThatOnlyGitHashesAreStreamedToo(t *testing.T) {
	s := newSite(t, 1, func(r *hub.Repo) { r.Files[1].Plain = true })
	s.load(s.on(s.join(noDisk...)), 0, model)
}

func TestAStreamOutlastsItsDaemon(t *testing.T) {
	kills, err := strconv.Atoi(cmp.Or(os.Getenv("STREAM_KILLS"), "8"))
	s := newSite(t, 2, nil)
	s.Must(err)
	n := s.join(noDisk...)
	for kills > 0 {
		l := s.begin(n, 4)
		for ; kills > 0 && l.cmd.ProcessState == nil; kills-- {
			l.resume()
			time.Sleep(rand.N(20 * time.Millisecond)) // So the daemon dies at any point of a copy.
			if kills%8 == 0 {
				n.Stop()
			} else {
				n.Kill()
			}
			if n.Boot(); !l.await() {
				break
			}
		}
		finish(0, l)
	}
}

func TestStreamsOutlastAHolderAndEachOther(t *testing.T) {
	s := newSite(t, 3, nil)
	var loaders []*loader
	for range 4 {
		loaders = append(loaders, s.begin(s.join(noDisk...), 2))
	}
	for _, l := range loaders {
		l.step()
	}
	s.Nodes[1].Kill()
	s.Nodes[3].Kill()
	s.Nodes[4].Pause()
	finish(0, loaders[2:]...)
	s.Nodes[3].Boot()
	s.Nodes[4].Signal(syscall.SIGCONT)
	finish(0, loaders[:2]...)
	s.expectOneCopyFromTheHub()
}

func TestAStreamWaitsForItsOnlyHolderAndSaysSo(t *testing.T) {
	s := newSite(t, 0, nil)
	n, holder := s.join(noDisk...), s.join()
	s.join()
	s.on(holder).Run(0, "kettle", "path", model)
	patient := s.begin(n, 2)
	patient.step()
	holder.Pause()
	patient.resume()
	if got := s.load(s.on(n), 5, model, "--timeout", "2"); !strings.Contains(got.Stderr, "timed out") {
		t.Errorf("a load with a timeout said %q", got.Stderr)
	}
	holder.Signal(syscall.SIGCONT)
	finish(0, patient)
}

func TestAColdModelPassesThroughSmallStores(t *testing.T) {
	s := newSite(t, 0, nil)
	n := s.join("--quota", "70MiB")
	finish(0, s.begin(n, 1000, "--rank", "0/2"), s.begin(n, 1000, "--rank", "1/2"))
	s.expectOneCopyFromTheHub()
}

func TestAColdModelNeedsRoomOnSomeMachine(t *testing.T) {
	s := newSite(t, 0, nil)
	roomy, small := s.join(), s.join(noDisk...)
	if got := s.load(s.on(small), 6, model); !strings.Contains(got.Stderr, "pull it on one that has room") {
		t.Errorf("with no holder, the load said %q", got.Stderr)
	}
	finish(0, s.begin(small, 1000), s.begin(roomy, 1000))
	s.expectOneCopyFromTheHub()
}

func TestAColdFileIsGivenOutOnlyOnceItIsRight(t *testing.T) {
	s := newSite(t, 0, nil)
	s.Inject(hub.Fault{Kind: hub.FlipBit, Path: "model-1.safetensors", Offset: 5 << 20})
	s.load(s.on(s.join()), 8, model, "--layers", "5:6")
}

func TestAPublishedReleaseIsStreamedByNameAndByIdentifier(t *testing.T) {
	s := newSite(t, 0, nil)
	publisher := s.Me().Serve("--namespace", "team")
	s.join()
	id := strings.TrimSpace(s.on(publisher).Run(0, "kettle", "publish", s.folder, "team/policy@one").Stdout)
	n := s.join(noDisk...)
	for _, target := range []string{"team/policy", "team/policy@one", id} {
		s.load(s.on(n), 0, target, "--layers", "3:9")
	}
}

func TestAMachineWithNoDaemonStreamsFromTheOrigin(t *testing.T) {
	s := newSite(t, 0, nil)
	n := s.join()
	n.Stop()
	n.Data = filepath.Join(t.TempDir(), "data")
	s.load(s.on(n).With("KETTLE_HUB="+s.Hub.URL(cluster.Site)), 0, model)
}

func private(r *hub.Repo) { r.Access, r.Tokens = hub.Private, []string{token} }

func TestPiecesInMemoryAreNoAccess(t *testing.T) {
	s := newSite(t, 1, private)
	n := s.join()
	s.load(s.on(n), 0, model)
	s.token = "stranger"
	for _, target := range []string{model, model + "@" + s.Hub.Versions(model, hub.DefaultBranch)[0].Commit} {
		s.load(s.on(n), 3, target)
	}
}

func TestAStreamLosesAccessWithinAMinute(t *testing.T) {
	s := newSite(t, 1, private)
	fromDisk, fromHolder := s.begin(s.Nodes[0], 1), s.begin(s.join(), 1)
	fromDisk.step()
	fromHolder.step()
	s.Hub.SetAccess(model, hub.Private, "another")
	time.Sleep(time.Minute)
	finish(3, fromDisk, fromHolder)
}

func TestAnOrdinaryUserStreams(t *testing.T) {
	s := newSite(t, 1, nil)
	n, user := s.join(noDisk...), s.User(61001)
	for _, folder := range []string{"../../python", "."} {
		s.Must(os.CopyFS(user.Home, os.DirFS(folder)))
	}
	s.Must(os.CopyFS(filepath.Join(user.Home, "model"), os.DirFS(s.folder)))
	user.With("KETTLE_DATA="+n.Data, "PATH="+filepath.Dir(n.Command("kettle").Path), "PYTHONDONTWRITEBYTECODE=1").
		Run(0, s.python, "load.py", model, "model", "--rank", "1/2")
}
