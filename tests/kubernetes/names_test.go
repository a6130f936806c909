package kubernetes

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// newWorker starts a site with a namespace, and a driver for a spot machine in it.
func newWorker(t *testing.T) (k *kubelet, trainer, worker *cluster.Node) {
	c := cluster.New(t, 0)
	flags := []string{"--namespace", "team", "--bootstrap-expect", "2"}
	trainer, _, worker = c.Me().Serve(flags...), c.Me().Serve(flags...), c.Me().Serve(append(flags, "--spot")...)
	c.Settle()
	return newKubelet(c, worker.Data), trainer, worker
}

// step publishes a tag whose one file has its name, and retires all others.
func (k *kubelet) step(n *cluster.Node, tag string) {
	folder := k.Me().Home
	k.Must(os.WriteFile(filepath.Join(folder, shard), []byte(tag), 0o644))
	n.Run(0, "kettle", "publish", "--data", n.Data, folder, "team/policy@"+tag, "--keep", "1")
}

func (k *kubelet) wantStep(folder, tag string) {
	k.Helper()
	if text, err := os.ReadFile(filepath.Join(folder, shard)); string(text) != tag {
		k.Errorf("the volume has %q, not %s: %v", text, tag, err)
	}
}

func TestAVolumeMountsThoughItsTagIsRetiredBetweenTwoCalls(t *testing.T) {
	k, trainer, worker := newWorker(t)
	r := k.request("pod", "team/policy")
	k.step(trainer, "one")
	worker.Kill()
	k.publishBriefly(r, "does not answer")
	worker.Boot()
	k.Await("the download has ended", func() bool { return strings.Contains(list(worker), "for 1 volume") })
	k.step(trainer, "two")
	k.publish(r, codes.OK)
	k.wantStep(r.TargetPath, "one")
}

func TestAPodKeepsARetiredTagAcrossAReboot(t *testing.T) {
	k, trainer, worker := newWorker(t)
	r := k.request("pod", "team/policy@one")
	k.step(trainer, "one")
	k.publish(r, codes.OK)
	k.step(trainer, "two")
	k.killDriver()
	k.Must(unix.Unmount(r.TargetPath, 0))
	k.startDriver()
	k.publish(k.request("new", "team/policy@one"), codes.NotFound)
	k.publish(r, codes.OK)
	k.wantStep(r.TargetPath, "one")

	k.Must(unix.Unmount(r.TargetPath, 0))
	held, _ := filepath.Glob(filepath.Join(worker.Data, "holds", "*", "policy", shard))
	k.Must(os.WriteFile(held[0], []byte("bad"), 0o444))
	k.publish(r, codes.NotFound)
}

func TestAPodWhoseFolderIsDamagedGetsItsOwnTagAfterAReboot(t *testing.T) {
	k, trainer, worker := newWorker(t)
	r, folder := k.request("pod", "team/policy"), k.TempDir()
	for _, tag := range []string{"one", "two"} {
		k.Must(os.WriteFile(filepath.Join(folder, shard), []byte(tag), 0o644))
		trainer.Run(0, "kettle", "publish", "--data", trainer.Data, folder, "team/policy@"+tag)
		k.publish(r, codes.OK)
	}
	k.Must(unix.Unmount(r.TargetPath, 0))
	held, _ := filepath.Glob(filepath.Join(worker.Data, "holds", "*", "policy", shard))
	k.Must(os.WriteFile(held[0], []byte("bad"), 0o444))
	k.publish(r, codes.OK)
	k.wantStep(r.TargetPath, "one")
}

func TestAVolumeMountsThoughItsRecordCannotBeWritten(t *testing.T) {
	k, trainer, _ := newWorker(t)
	r := k.request("pod", "team/policy")
	k.step(trainer, "one")
	draft := fmt.Sprintf("mount-%.16x.new", sha256.Sum256([]byte(r.TargetPath)))
	k.Must(os.MkdirAll(filepath.Join(k.state, draft, "in-the-way"), 0o755))
	k.publish(r, codes.OK)
	k.wantStep(r.TargetPath, "one")
}

func TestAVolumeDoesNotMountATagThatIsWithdrawnBetweenTwoCalls(t *testing.T) {
	withdrawBetweenTwoCalls(t)
}

func TestAVolumeDoesNotMountATagThatIsRetiredAndThenWithdrawn(t *testing.T) {
	withdrawBetweenTwoCalls(t, "later")
}

// withdrawBetweenTwoCalls unpublishes the tag that a volume has downloaded, after publishing some others.
func withdrawBetweenTwoCalls(t *testing.T, first ...string) {
	k, trainer, worker := newWorker(t)
	r := k.request("pod", "team/policy")
	k.step(trainer, "bad")
	worker.Kill()
	k.publishBriefly(r, "does not answer")
	worker.Boot()
	k.Await("the download has ended", func() bool { return strings.Contains(list(worker), "for 1 volume") })
	for _, tag := range first {
		k.step(trainer, tag)
	}
	trainer.Run(0, "kettle", "unpublish", "--data", trainer.Data, "team/policy@bad")
	k.step(trainer, "fixed")
	k.tryPublish(t.Context(), r)
	if text, _ := os.ReadFile(filepath.Join(r.TargetPath, shard)); string(text) == "bad" {
		t.Error("the withdrawn tag is mounted")
	}
}

func TestAPodKeepsARetiredTagThoughItsCheckOutlastsACall(t *testing.T) {
	k, trainer, worker := newWorker(t)
	r := k.request("pod", "team/policy@one")
	k.step(trainer, "one")
	k.publish(r, codes.OK)
	k.step(trainer, "two")
	worker.Kill()
	k.Must(unix.Unmount(r.TargetPath, 0))
	k.publishBriefly(r, "does not answer")
	worker.Boot()
	k.publish(r, codes.OK)
	k.wantStep(r.TargetPath, "one")
}

func TestAPodKeepsItsReleaseAcrossARebootByAnyName(t *testing.T) {
	k, trainer, _ := newWorker(t)
	folder := k.TempDir()
	k.Must(os.WriteFile(filepath.Join(folder, shard), []byte("one"), 0o644))
	publish := func(path, tag string) string {
		return trainer.Run(0, "kettle", "publish", "--data", trainer.Data, path, "team/policy@"+tag).Stdout
	}
	file, id := publish(filepath.Join(folder, shard), "file"), publish(folder, "one")
	models := []string{"team/policy", "team/policy@file", id, id[:12], file, "hf://team/policy/" + shard}
	for i, model := range models {
		k.publish(k.request(fmt.Sprint("pod", i), model), codes.OK)
	}
	k.step(trainer, "two")
	for i, model := range models {
		r := k.request(fmt.Sprint("pod", i), model)
		k.Must(unix.Unmount(r.TargetPath, 0))
		k.publish(r, codes.OK)
		k.wantStep(r.TargetPath, "one")
	}
}

func TestAPodWithoutARecordKeepsARetiredTagAcrossAReboot(t *testing.T) {
	k, trainer, worker := newWorker(t)
	k.step(trainer, "one")
	pods := []*spec.NodePublishVolumeRequest{k.request("tag", "team/policy@one"), k.request("latest", "team/policy")}
	forget := func(r *spec.NodePublishVolumeRequest) {
		k.Must(os.Remove(filepath.Join(k.state, fmt.Sprintf("mount-%.16x", sha256.Sum256([]byte(r.TargetPath))))))
		k.Must(unix.Unmount(r.TargetPath, 0))
	}
	for _, r := range pods {
		k.publish(r, codes.OK)
	}
	k.step(trainer, "two")
	for _, r := range pods {
		forget(r)
		k.publish(r, codes.OK)
		k.wantStep(r.TargetPath, "one")
	}
	forget(pods[0])
	held, _ := filepath.Glob(filepath.Join(worker.Data, "holds", "*", "policy", shard))
	k.Must(os.WriteFile(held[0], []byte("bad"), 0o444))
	k.publish(pods[0], codes.NotFound)
}
