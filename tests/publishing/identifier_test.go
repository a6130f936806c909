package publishing

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAModelFromTheHubPullsByIdentifierThoughTheKeepersOfItsPublishedCopyAreOff(t *testing.T) {
	model := hub.Repo{Name: "org/model", Files: []hub.File{{Path: "w.bin", Size: 3 << 20}, {Path: "config.json", Size: 10, Plain: true}}}
	f := &fleet{Cluster: cluster.New(t, 0, model)}
	for range 5 {
		f.here = append(f.here, f.Me().Serve("--namespace", "team", "--restart-grace", "1h"))
	}
	f.Settle()
	dir := f.Me().Home
	f.kettle(0, f.here[0], "pull", model.Name, "--to", dir)
	id := strings.TrimSpace(f.kettle(0, f.here[0], "publish", dir, "team/base@v0").Stdout)
	keepers := f.awaitTwo(id, f.here)
	user := without(f.here, keepers...)[0]
	f.kettle(0, user, "pull", model.Name, "--to", f.Me().Home)
	for _, n := range keepers {
		n.Kill()
	}
	f.kettle(0, user, "pull", id, "--to", f.Me().Home, "--timeout", "1m")
}

func TestRemovingAFileThatWasPublishedLeavesTheAdditionOfItsFolderElsewhere(t *testing.T) {
	f := &fleet{Cluster: cluster.New(t, 0)}
	for range 2 {
		f.here = append(f.here, f.Me().Serve("--namespace", "team"))
	}
	publisher, adder, dir := f.here[0], f.Me().Serve("--namespace", "team", "--spot"), f.Me().Home
	f.Settle()
	adder.Run(0, "sh", "-c", `echo weights >"$0"/m.gguf`, dir)
	folder, file := f.kettle(0, adder, "add", dir).Stdout, f.kettle(0, publisher, "add", dir+"/m.gguf").Stdout
	f.kettle(0, publisher, "publish", dir+"/m.gguf", "team/m@v1")
	f.kettle(0, publisher, "unpublish", "team/m@v1")
	f.Await("the keepers let go", func() bool {
		return publisher.Start("kettle", "rm", file, "--all", "--data", publisher.Data)().Code == 0
	})
	f.kettle(0, publisher, "pull", folder, "--to", f.Me().Home)
}

func TestAPublisherThatIsNoKeeperKnowsWhatItHas(t *testing.T) {
	f := &fleet{Cluster: cluster.New(t, 0)}
	for range 2 {
		f.here = append(f.here, f.Me().Serve("--namespace", "team"))
	}
	trainer, dir := f.Me().Serve("--namespace", "team", "--spot"), f.Me().Home
	f.Settle()
	trainer.Run(0, "sh", "-c", `echo weights >"$0"/a; echo more >"$0"/b`, dir)
	id := f.kettle(0, trainer, "publish", dir, "team/m@v1").Stdout
	f.kettle(0, trainer, "ls", "team/m@v1")
	for _, n := range f.here {
		n.Kill()
	}
	f.kettle(0, trainer, "pull", id, "--to", f.Me().Home)
}

func TestUnkeepEndsAnOrderForTheLatestTagHoweverItIsSpelt(t *testing.T) {
	f := &fleet{Cluster: cluster.New(t, 0)}
	n := f.Me().Serve("--namespace", "team")
	f.Me().Serve("--namespace", "team")
	f.Settle()
	f.kettle(0, n, "keep", "team/m@latest", "--all")
	f.kettle(0, n, "keep", "team/m", "--site", cluster.Site)
	f.kettle(0, n, "unkeep", "team/m")
	if left := f.kettle(0, n, "keep").Stdout; strings.Contains(left, "team/m") {
		t.Error(left)
	}
}
