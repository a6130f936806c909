package kubernetes

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/moby/sys/mountinfo"
	"google.golang.org/grpc/codes"
)

// wantCode makes a call at a path that may be mounted already.
func (k *kubelet) wantCode(r *spec.NodePublishVolumeRequest, want codes.Code) {
	k.Helper()
	if got := k.tryPublish(k.Context(), r); got.Code() != want {
		k.Errorf("got %v, want %v", got, want)
	}
}

func TestMountOptionsAreAppliedOrRefused(t *testing.T) {
	k, trainer, _ := newWorker(t)
	k.step(trainer, "one")
	for _, options := range []string{"noexec,noatime,nodiratime", "relatime"} {
		r := k.request(options, "team/policy")
		r.VolumeCapability.GetMount().MountFlags = []string{"ro", "suid"}
		k.publish(r, codes.InvalidArgument)
		r.VolumeCapability.GetMount().MountFlags = []string{"ro", options}
		k.publish(r, codes.OK)
		mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(r.TargetPath))
		k.Must(err)
		got, want := strings.Split(mounts[0].Options, ","), strings.Split("ro,nosuid,nodev,"+options, ",")
		if !slices.Equal(got, want) {
			t.Errorf("the mount has %q, and not %q", got, want)
		}
		r.VolumeCapability.GetMount().MountFlags = nil
		k.wantCode(r, codes.AlreadyExists)
	}
}

func TestRefusalsHaveTheCodesOfTheSpecification(t *testing.T) {
	k, trainer, _ := newWorker(t)
	k.step(trainer, "one")
	r := k.request("pod", "team/policy")
	r.VolumeCapability.AccessType = &spec.VolumeCapability_Block{Block: &spec.VolumeCapability_BlockVolume{}}
	k.publish(r, codes.FailedPrecondition)
	r.VolumeCapability = nil
	k.publish(r, codes.InvalidArgument)
	r = k.request("pod", "team/policy")
	k.publish(r, codes.OK)
	r.Readonly = false
	k.wantCode(r, codes.AlreadyExists)
}

func TestRecordsLeaveTheFolderOfTheSocket(t *testing.T) {
	k, trainer, _ := newWorker(t)
	k.step(trainer, "one")
	k.publish(k.request("pod", "team/policy"), codes.OK)
	k.killDriver()
	k.Me().Run(0, "sh", "-c", `mv "$0"/mount-* "$1"`, k.state, filepath.Dir(k.socket)) // where 0.3.0 kept them
	k.startDriver()
	if entries, err := os.ReadDir(filepath.Dir(k.socket)); len(entries) != 1 {
		t.Errorf("the socket's folder has %v: %v", entries, err)
	}
	k.wantCode(k.request("pod", "team/other"), codes.AlreadyExists)
}
