package kubernetes

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

const (
	token = "hf_letMeIn"
	shard = "model.safetensors"
)

var (
	files  = []hub.File{{Path: shard, Size: 2<<20 + 1}, {Path: "original/config.json", Size: 100, Plain: true}}
	public = hub.Repo{Name: "org/public", Files: files}
	other  = hub.Repo{Name: "org/other", Files: files}
	gated  = hub.Repo{Name: "org/gated", Files: files, Access: hub.Gated, Tokens: []string{token}}
)

// newMachine starts a daemon, with room for one repository, and its driver.
func newMachine(t *testing.T, repos ...hub.Repo) (*kubelet, *cluster.Node) {
	c := cluster.New(t, 0, repos...)
	n := c.User(daemonUID).Serve("--quota", "3MiB")
	return newKubelet(c, n.Data), n
}

func list(n *cluster.Node) string { return n.Run(0, "kettle", "ls", "--data", n.Data).Stdout }

func TestPodsShareOneReadOnlyCopy(t *testing.T) {
	k, n := newMachine(t, public, other)
	first, second := k.request("first", public.Name), k.request("second", public.Name+"@main")
	for _, r := range []*spec.NodePublishVolumeRequest{first, second, first} {
		k.publish(r, codes.OK)
		k.Holds(r.TargetPath, public.Name)
		k.User(podUID).Run(0, "cp", "-r", r.TargetPath, "read")
	}
	weights := filepath.Join(first.TargetPath, shard)
	if _, err := os.OpenFile(weights, os.O_WRONLY, 0); !errors.Is(err, unix.EROFS) {
		t.Errorf("root's write gets %v", err)
	}
	pulled := k.User(podUID).Run(0, "kettle", "path", "--data", n.Data, public.Name)
	k.Must(os.WriteFile(filepath.Join(pulled.Stdout, shard), []byte("root can write here"), 0))
	k.Holds(first.TargetPath, public.Name)
	if seen := list(n); !strings.Contains(seen, "for 2 volumes") {
		t.Errorf("beside a user's hold, ls says\n%s", seen)
	}
	n.Run(0, "kettle", "unhold", "--data", n.Data, public.Name)

	third := k.request("third", other.Name)
	k.unpublish(first)
	k.unpublish(first)
	if said := k.publish(third, codes.ResourceExhausted); !strings.Contains(said, "held") {
		t.Error(said)
	}
	k.Holds(second.TargetPath, public.Name)
	k.unpublish(second)
	k.publish(third, codes.OK)
	k.Holds(third.TargetPath, other.Name)
}

func TestEachPodNeedsItsOwnToken(t *testing.T) {
	k, n := newMachine(t, gated)
	allowed, stranger := k.request("allowed", gated.Name), k.request("stranger", gated.Name)
	allowed.Secrets = map[string]string{"token": token + "\n"}
	k.publish(allowed, codes.OK)
	user := k.User(podUID)
	user.Run(0, "cp", "-r", allowed.TargetPath, "read")
	k.Holds(filepath.Join(user.Home, "read"), gated.Name)

	k.publish(stranger, codes.PermissionDenied)
	stranger.Secrets = map[string]string{"HF_TOKEN": "hf_wrong"}
	k.publish(stranger, codes.PermissionDenied)
	held, _ := filepath.Glob(filepath.Join(n.Data, "holds", "*", "*", shard))
	if len(held) != 1 || user.Start("head", "-c1", held[0])().Code == 0 {
		t.Errorf("a user of the machine can read %v", held)
	}
}

func TestAMountedPathTakesNoOtherVolume(t *testing.T) {
	k, _ := newMachine(t, public, other)
	first, second := k.request("pod", public.Name), k.request("pod", other.Name)
	k.publish(first, codes.OK)
	if got := k.tryPublish(t.Context(), second); got.Code() != codes.AlreadyExists {
		t.Errorf("another model gets %v", got)
	}
	k.killDriver()
	k.startDriver()
	if got := k.tryPublish(t.Context(), second); got.Code() != codes.AlreadyExists {
		t.Errorf("after a restart, another model gets %v", got)
	}
	first.Secrets = map[string]string{"token": "renewed"}
	k.publish(first, codes.OK)
	k.Holds(first.TargetPath, public.Name)
	k.unpublish(first)
	k.publish(second, codes.OK)
	k.Holds(second.TargetPath, other.Name)
}

func TestBadVolumesAreRefused(t *testing.T) {
	k, _ := newMachine(t, public)
	for want, spoil := range map[string]func(*spec.NodePublishVolumeRequest){
		"readOnly":       func(r *spec.NodePublishVolumeRequest) { r.Readonly = false },
		"filesystem":     func(r *spec.NodePublishVolumeRequest) { r.VolumeCapability = nil },
		"ID":             func(r *spec.NodePublishVolumeRequest) { r.VolumeId = "" },
		"is missing":     func(r *spec.NodePublishVolumeRequest) { r.VolumeContext = nil },
		`"inclde"`:       func(r *spec.NodePublishVolumeRequest) { r.VolumeContext["inclde"] = "*" },
		"not a target":   func(r *spec.NodePublishVolumeRequest) { r.VolumeContext["model"] = "../../etc" },
		"no key named":   func(r *spec.NodePublishVolumeRequest) { r.Secrets = map[string]string{"password": token} },
		"cannot name S3": func(r *spec.NodePublishVolumeRequest) { r.VolumeContext["model"] = "s3://bucket/model" },
	} {
		r := k.request("pod", public.Name)
		spoil(r)
		if said := k.publish(r, codes.InvalidArgument); !strings.Contains(said, want) {
			t.Errorf("%q does not say %q", said, want)
		}
	}
	k.publish(k.request("pod", public.Name+"@absent"), codes.NotFound)
}

func TestAPodCannotUseTheDriversRightToPullAnyURL(t *testing.T) {
	k, n := newMachine(t)
	k.Hub.PutBare(hub.BareFile{Path: "internal.bin", Size: 100})
	url := k.Hub.BareURL(cluster.Site, "internal.bin")
	k.Me().Run(0, "kettle", "pull", "--data", n.Data, url)
	if said := k.publish(k.request("pod", url), codes.PermissionDenied); !strings.Contains(said, "--allow-origin") {
		t.Error(said)
	}
}

// publishBriefly calls with a short deadline until the answer says something.
func (k *kubelet) publishBriefly(r *spec.NodePublishVolumeRequest, want string) {
	k.Helper()
	k.Await("the driver says "+want, func() bool {
		ctx, cancel := context.WithTimeout(k.Context(), 400*time.Millisecond)
		defer cancel()
		got := k.tryPublish(ctx, r)
		if k.mounts(r) > 0 {
			k.Fatal("an unfinished volume is mounted")
		}
		return got.Code() == codes.Unavailable && strings.Contains(got.Message(), want)
	})
}

func TestADownloadGoesOnBetweenCallsAndAcrossRestarts(t *testing.T) {
	k, n := newMachine(t, public)
	lift := k.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	r := k.request("pod", public.Name)
	k.publishBriefly(r, "has 100 B of 2.0 MiB")
	k.killDriver()
	k.startDriver()
	n.Kill()
	k.publishBriefly(r, "does not answer")
	lift()
	n.Boot()
	k.Await("the files are held, with no further call", func() bool { return strings.Contains(list(n), "for 1 volume") })
	k.publish(r, codes.OK)
	k.Holds(r.TargetPath, public.Name)
}

func TestDeletingAWaitingPodEndsItsDownload(t *testing.T) {
	k, n := newMachine(t, public)
	k.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	r := k.request("pod", public.Name)
	k.publishBriefly(r, "has 100 B")
	k.unpublish(r)
	k.Await("nothing is held", func() bool { return !strings.Contains(list(n), "held") })
}

func TestMountsAndHoldsOutlastTheDriverAndTheDaemon(t *testing.T) {
	k, n := newMachine(t, public, other)
	r, next := k.request("pod", public.Name), k.request("next", other.Name)
	k.publish(r, codes.OK)
	k.killDriver()
	n.Kill()
	k.Holds(r.TargetPath, public.Name)
	n.Boot()
	k.startDriver()
	k.publish(r, codes.OK)

	// The end of a hold whose pod is gone shows that a sweep has run.
	gone := k.request("gone", public.Name)
	k.publish(gone, codes.OK)
	k.Must(errors.Join(unix.Unmount(gone.TargetPath, 0), os.Remove(gone.TargetPath)))
	k.Await("one volume is left", func() bool { return strings.Contains(list(n), "for 1 volume") })
	k.publish(next, codes.ResourceExhausted)
	k.Holds(r.TargetPath, public.Name)

	n.Kill()
	k.unpublish(r)
	k.killDriver()
	n.Boot()
	k.startDriver()
	k.Await("nothing is held", func() bool { return !strings.Contains(list(n), "held") })
	k.publish(next, codes.OK)
}

func TestAHoldOutlastsARebootUntilItsPodIsGone(t *testing.T) {
	k, n := newMachine(t, public, other)
	stays, gone := k.request("a", public.Name), k.request("b", public.Name)
	k.publish(stays, codes.OK)
	k.publish(gone, codes.OK)
	k.killDriver()
	n.Kill()
	k.Must(errors.Join(unix.Unmount(stays.TargetPath, 0), unix.Unmount(gone.TargetPath, 0), os.Remove(gone.TargetPath)))
	n.Boot()
	k.startDriver()
	k.Await("a sweep has run", func() bool { return !strings.Contains(list(n), "for 2 volumes") })

	next := k.request("next", other.Name)
	k.publish(next, codes.ResourceExhausted)
	k.publish(stays, codes.OK)
	k.Holds(stays.TargetPath, public.Name)
	k.unpublish(stays)
	k.publish(next, codes.OK)
}

func TestKettleItselfHasNoGRPC(t *testing.T) {
	imports, err := exec.Command("go", "list", "-deps", "../../cmd/kettle").Output()
	if err != nil || strings.Contains(string(imports), "grpc") {
		t.Errorf("kettle links gRPC, or its imports cannot be listed: %v", err)
	}
}

func TestAccessThatEndsBetweenTwoCallsMountsNothing(t *testing.T) {
	gated := gated
	gated.Info = map[string]any{"_id": "gated"} // With none, the lookup itself would wait for a byte of the stalled shard.
	k, n := newMachine(t, gated)
	r := k.request("pod", gated.Name)
	r.Secrets = map[string]string{"token": token}
	lift := k.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	k.publishBriefly(r, "this machine has")
	lift()
	k.Await("the download has ended", func() bool { return strings.Contains(list(n), "for 1 volume") })
	k.Hub.SetAccess(gated.Name, hub.Gated, "hf_somebodyElse")
	k.Await("a new pod is refused", func() bool {
		probe := k.request("probe", gated.Name)
		defer k.unpublish(probe)
		probe.Secrets = r.Secrets
		return k.tryPublish(k.Context(), probe).Code() == codes.PermissionDenied
	})
	k.publish(r, codes.PermissionDenied)
}
