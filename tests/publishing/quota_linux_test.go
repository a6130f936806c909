package publishing

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAPublishThatNoOtherMachineCanKeepUsesUpNeitherRoomNorItsTag(t *testing.T) {
	f := start(t, 2, 0, "--quota", "7MiB")
	large := f.Me().Serve("--quota", "9MiB")
	f.Settle()
	f.kettle(noSpace, large, "publish", f.shards(5), "team/large@1")
	f.kettle(noSpace, large, "publish", f.shards(4), "team/large@1")
	f.publish(large, "one", "team/large@1")
	f.expect(f.here[0], "team/large@1", "one")
}

func TestAnAdditionIsPublishedWithoutMoreRoom(t *testing.T) {
	f := start(t, 2, 0, "--quota", "9MiB")
	n, dir := f.here[0], f.shards(3)
	f.publish(n, "one", "team/policy@v1")
	f.kettle(0, n, "add", dir)
	f.kettle(invalid, n, "publish", dir, "team/policy@v1")
	f.kettle(0, n, "publish", dir, "team/policy@v2")
}

func TestASuspendedPublishHoldsUpNoOtherThatFitsBesideIt(t *testing.T) {
	f := start(t, 2, 0, "--quota", "13MiB")
	n, dir := f.here[1], f.shards(4)
	var files []local.Addition
	for _, name := range []string{"0", "1", "2", "3"} {
		files = append(files, local.Addition{Path: name, Open: func() (*os.File, error) { return os.Open(filepath.Join(dir, name)) }})
	}
	target, err := source.ParsePublished("team/first@1")
	f.Must(err)
	_, err = local.Client{Data: n.Data}.Publish(f.Context(), target, source.Part{}, source.Shards{}, files, true, func(string) {}, func() error {
		f.publish(f.here[0], "other", "team/second@1")
		return nil
	})
	f.Must(err)
	f.expect(n, "team/second@1", "other")
}
