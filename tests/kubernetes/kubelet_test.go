package kubernetes

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/kettle-swarm/kettle/internal/cli/csi"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) {
	if os.Args[0] == "kettle-csi" {
		os.Exit(csi.Main(os.Args[1:], os.Stderr))
	}
	cluster.Main(m)
}

// Users that need no account.
const (
	daemonUID = 60001 + iota
	podUID
)

// kubelet is one machine's kubelet, with its driver.
type kubelet struct {
	*cluster.Cluster
	// pods is a shared mount, so that the driver's mounts under it reach this process.
	pods    string
	args    []string
	process *exec.Cmd
	conn    *grpc.ClientConn
	socket  string
	state   string
}

// newKubelet starts a driver for the daemon in a data folder.
func newKubelet(c *cluster.Cluster, data string) *kubelet {
	k := prepareKubelet(c)
	k.args = []string{"kettle-csi", "--data", data, "--node-id", "machine"}
	k.startDriver()
	return k
}

func prepareKubelet(c *cluster.Cluster) *kubelet {
	home := c.Me().Home
	k := &kubelet{Cluster: c, pods: filepath.Join(home, "pods"), socket: filepath.Join(home, "csi", "csi.sock"), state: filepath.Join(home, "csi.state")}
	c.Must(os.Mkdir(filepath.Dir(k.socket), 0o755))
	c.Must(os.Mkdir(k.pods, 0o755))
	if err := unix.Mount("pods", k.pods, "tmpfs", 0, "mode=755"); err != nil {
		cluster.Missing(c.T, "the right to mount")
	}
	c.Cleanup(func() { _ = unix.Unmount(k.pods, unix.MNT_DETACH) })
	c.Must(unix.Mount("", k.pods, "", unix.MS_SHARED, ""))
	return k
}

// startDriver runs the driver in a mount namespace of its own, as a container does.
func (k *kubelet) startDriver() {
	self, err := os.Executable()
	k.Must(err)
	var log strings.Builder
	process := &exec.Cmd{Path: self, Args: k.args, Env: append(os.Environ(), "CSI_ENDPOINT=unix://"+k.socket), Stderr: &log}
	process.SysProcAttr = &syscall.SysProcAttr{Cloneflags: unix.CLONE_NEWNS}
	k.Must(process.Start())
	k.process = process
	conn, err := grpc.NewClient("unix://"+k.socket, grpc.WithTransportCredentials(insecure.NewCredentials()))
	k.Must(err)
	k.conn = conn
	k.Cleanup(func() {
		_ = conn.Close()
		_ = process.Process.Kill()
		_ = process.Wait()
		if k.Failed() || strings.Contains(log.String(), token) || strings.Contains(log.String(), "DATA RACE") {
			k.Errorf("the driver's log, which must have no token and no race:\n%s", &log)
		}
	})
	k.Await("the driver answers", func() bool {
		conn.ResetConnectBackoff()
		_, err := spec.NewIdentityClient(conn).Probe(k.Context(), &spec.ProbeRequest{})
		return err == nil
	})
}

func (k *kubelet) killDriver() {
	_ = k.process.Process.Kill()
	_ = k.process.Wait()
}

// request is what the kubelet sends for a pod's inline volume.
func (k *kubelet) request(pod, model string) *spec.NodePublishVolumeRequest {
	k.Must(os.MkdirAll(filepath.Join(k.pods, pod), 0o755))
	return &spec.NodePublishVolumeRequest{
		VolumeId: "csi-" + pod, TargetPath: filepath.Join(k.pods, pod, "mount"), Readonly: true,
		VolumeContext: map[string]string{"model": model, "csi.storage.k8s.io/ephemeral": "true"},
		VolumeCapability: &spec.VolumeCapability{
			AccessType: &spec.VolumeCapability_Mount{Mount: &spec.VolumeCapability_MountVolume{}},
			AccessMode: &spec.VolumeCapability_AccessMode{Mode: spec.VolumeCapability_AccessMode_SINGLE_NODE_WRITER},
		},
	}
}

func (k *kubelet) tryPublish(ctx context.Context, r *spec.NodePublishVolumeRequest) *status.Status {
	ctx, cancel := context.WithTimeout(ctx, cluster.Patience)
	defer cancel()
	_, err := spec.NewNodeClient(k.conn).NodePublishVolume(ctx, r)
	return status.Convert(err)
}

// publish makes a call that must end with a code, and must leave a mount exactly if that is OK.
func (k *kubelet) publish(r *spec.NodePublishVolumeRequest, want codes.Code) (message string) {
	k.Helper()
	got := k.tryPublish(k.Context(), r)
	if got.Code() != want || (k.mounts(r) == 1) != (want == codes.OK) {
		k.Fatalf("%v: got %v and %d mounts, want %v", r.VolumeContext, got, k.mounts(r), want)
	}
	return got.Message()
}

func (k *kubelet) unpublish(r *spec.NodePublishVolumeRequest) {
	k.Helper()
	_, err := spec.NewNodeClient(k.conn).NodeUnpublishVolume(k.Context(),
		&spec.NodeUnpublishVolumeRequest{VolumeId: r.VolumeId, TargetPath: r.TargetPath})
	k.Must(err)
	if _, err := os.Stat(r.TargetPath); !os.IsNotExist(err) {
		k.Errorf("%s is still there: %v", r.TargetPath, err)
	}
}

func (k *kubelet) mounts(r *spec.NodePublishVolumeRequest) int {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(r.TargetPath))
	k.Must(err)
	return len(mounts)
}
