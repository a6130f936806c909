package csi

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"time"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/moby/sys/mountinfo"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
)

const (
	// sweepPause is how often the driver looks for holds whose volumes are gone.
	sweepPause = 5 * time.Second
	// daemonPatience bounds the calls to the daemon that the next sweep would repeat.
	daemonPatience = 3 * time.Second
	// kubeletPatience is how long a download goes on with no call for it. The kubelet calls every few minutes.
	kubeletPatience = 10 * time.Minute
)

// driver is the CSI node service.
type driver struct {
	spec.UnimplementedNodeServer
	daemon local.Client
	nodeID string
	log    *slog.Logger
	mounts mountRecords

	mu sync.Mutex // guards the maps, whose keys are the paths of mounts
	// busy has the volumes that a call or the sweep is working on. The channel is closed when that ends.
	busy map[string]chan struct{}
	// downloads has the volumes that have been asked for, and are not mounted yet.
	downloads map[string]*download
}

func newDriver(daemon local.Client, nodeID string, mounts mountRecords, log *slog.Logger) *driver {
	return &driver{
		daemon: daemon, nodeID: nodeID, log: log, busy: map[string]chan struct{}{}, downloads: map[string]*download{},
		mounts: mounts,
	}
}

func (d *driver) NodeGetInfo(context.Context, *spec.NodeGetInfoRequest) (*spec.NodeGetInfoResponse, error) {
	return &spec.NodeGetInfoResponse{NodeId: d.nodeID}, nil
}

func (*driver) NodeGetCapabilities(context.Context, *spec.NodeGetCapabilitiesRequest,
) (*spec.NodeGetCapabilitiesResponse, error) {
	return &spec.NodeGetCapabilitiesResponse{}, nil
}

// NodePublishVolume mounts a release once the daemon has all of it. The kubelet gives a call two minutes, which is
// less than a large download takes. So the download goes on between calls, and each call says how far it has come.
func (d *driver) NodePublishVolume(ctx context.Context, r *spec.NodePublishVolumeRequest,
) (*spec.NodePublishVolumeResponse, error) {
	wanted, err := parseVolume(r)
	if err != nil {
		return nil, refusal(r.TargetPath, err)
	}
	path := filepath.Clean(r.TargetPath)
	unlock, err := d.lock(ctx, path)
	if err != nil {
		return nil, err
	}
	defer unlock()
	if mounted, err := isMounted(path); err != nil {
		return nil, internal(err)
	} else if mounted {
		return &spec.NodePublishVolumeResponse{}, d.checkRepeat(path, wanted.choice)
	}
	download := d.download(path, wanted)
	ctx, cancel := inTimeToReply(ctx)
	defer cancel()
	// A download that an earlier call began may have ended minutes ago.
	earlier := !download.lastAsked.IsZero()
	if !download.wait(ctx) || earlier && download.err == nil && !download.confirm(ctx, d.daemon) {
		return nil, status.Errorf(codes.Unavailable, "%s is not ready yet: %s", wanted.address.Target, download.describe())
	}
	d.endDownload(path)
	if download.err != nil {
		d.log.Warn("cannot get a volume's files", "path", path, "error", download.err)
		return nil, statusOf(download.err)
	}
	if err := d.mounts.at(path).Save(download.result); err != nil {
		d.log.Warn("cannot record a volume", "path", path, "error", err)
		if err := d.mounts.at(path).Remove(); err != nil { // An earlier record would be untrue.
			return nil, internal(err)
		}
	}
	result := download.result.Result
	if err := mountReadOnly(result.Path, path, wanted.flags); err != nil {
		return nil, internal(err)
	}
	d.log.Info("mounted a volume", "path", path, "commit", result.Commit, "id", result.ID)
	return &spec.NodePublishVolumeResponse{}, nil
}

// refusal gives a request that cannot be carried out the code that the specification has for it.
func refusal(path string, why error) error {
	code := codes.InvalidArgument
	if errors.Is(why, errNotFilesystem) {
		code = codes.FailedPrecondition
	} else if errors.Is(why, errWritable) {
		if mounted, _ := isMounted(path); mounted {
			code = codes.AlreadyExists
		}
	}
	return status.Error(code, why.Error())
}

// checkRepeat refuses a call that wants other files at a path that is mounted. A mount by 0.2.0, or on a full disk, has no record.
// For that it relies on Kubernetes, which never changes a pod's volumes.
func (d *driver) checkRepeat(path string, wanted choice) error {
	switch first, err := d.mounts.at(path).Load(); {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return internal(err)
	case first.Choice != wanted.digest():
		return status.Errorf(codes.AlreadyExists, "%s has a volume with other attributes; unpublish that first", path)
	}
	return nil
}

// NodeUnpublishVolume unmounts a volume, or ends its download. It does not need the daemon, so that pods can be
// deleted while that is down.
func (d *driver) NodeUnpublishVolume(ctx context.Context, r *spec.NodeUnpublishVolumeRequest,
) (*spec.NodeUnpublishVolumeResponse, error) {
	if r.VolumeId == "" || !filepath.IsAbs(r.TargetPath) {
		return nil, status.Error(codes.InvalidArgument, "the volume's ID or its absolute target path is missing")
	}
	path := filepath.Clean(r.TargetPath)
	unlock, err := d.lock(ctx, path)
	if err != nil {
		return nil, err
	}
	defer unlock()
	d.endDownload(path)
	mounted, err := isMounted(path)
	if mounted {
		err = unmount(path)
	}
	if err == nil {
		err = os.Remove(path)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, internal(err)
	}
	d.endHold(ctx, path)
	d.log.Info("unmounted a volume", "path", path)
	return &spec.NodeUnpublishVolumeResponse{}, nil
}

// tryLock takes a volume for the caller alone and returns nil, or returns a channel that says when to try again.
func (d *driver) tryLock(path string) (taken <-chan struct{}) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if done := d.busy[path]; done != nil {
		return done
	}
	d.busy[path] = make(chan struct{})
	return nil
}

func (d *driver) unlock(path string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	close(d.busy[path])
	delete(d.busy, path)
}

func (d *driver) lock(ctx context.Context, path string) (unlock func(), err error) {
	for taken := d.tryLock(path); taken != nil; taken = d.tryLock(path) {
		select {
		case <-taken:
		case <-ctx.Done():
			return nil, status.Error(codes.Aborted, "another call for this volume is under way")
		}
	}
	return func() { d.unlock(path) }, nil
}

// download returns a locked volume's download. It starts a new one if the volume's Secret has changed.
func (d *driver) download(path string, wanted volume) *download {
	found := d.findDownload(path)
	if found == nil || !reflect.DeepEqual(found.volume, wanted) {
		d.endDownload(path)
		before, _ := d.mounts.at(path).Load() // Without it, the daemon is asked.
		found = startDownload(d.daemon, path, wanted, before, d.log)
		d.mu.Lock()
		defer d.mu.Unlock()
		d.downloads[path] = found
	}
	return found
}

func (d *driver) findDownload(path string) *download {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.downloads[path]
}

// endDownload stops and forgets a locked volume's download, if it has one.
func (d *driver) endDownload(path string) {
	if found := d.findDownload(path); found != nil {
		found.stop()
		d.mu.Lock()
		defer d.mu.Unlock()
		delete(d.downloads, path)
	}
}

// endHold forgets a volume that is no longer mounted. It leaves a failure to the next sweep.
func (d *driver) endHold(ctx context.Context, path string) {
	ctx, cancel := context.WithTimeout(ctx, daemonPatience)
	defer cancel()
	if err := errors.Join(d.mounts.at(path).Remove(), d.daemon.EndVolume(ctx, path)); err != nil {
		d.log.Warn("cannot end a volume's hold yet", "path", path, "error", err)
	}
}

// sweepUntil ends the holds and downloads that no pod needs: those of volumes that were unmounted while the daemon
// was down, or that the kubelet has stopped asking for.
func (d *driver) sweepUntil(ctx context.Context) {
	for ctx.Err() == nil {
		listing, cancel := context.WithTimeout(ctx, daemonPatience)
		paths, _ := d.daemon.Volumes(listing, d.mountedHolds()) // A daemon that is down evicts nothing.
		cancel()
		d.mu.Lock()
		for path := range d.downloads {
			paths = append(paths, path)
		}
		d.mu.Unlock()
		for _, path := range paths {
			d.sweep(ctx, path)
		}
		select {
		case <-ctx.Done():
		case <-time.After(sweepPause):
		}
	}
}

func (d *driver) sweep(ctx context.Context, path string) {
	if d.tryLock(path) != nil {
		return
	}
	defer d.unlock(path)
	if found := d.findDownload(path); found != nil && time.Since(found.lastAsked) < kubeletPatience {
		return
	}
	d.endDownload(path)
	// A hold lasts as long as its mount point, which is removed with the pod. The mount itself is no guide: a reboot
	// undoes it, and the kubelet may take any time to ask for it again.
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		d.endHold(ctx, path)
	}
}

// mountedHolds returns the mount points of each hold by its ID, or nil if the kernel does not say. With them the daemon
// makes up for a hold's lost record.
func (d *driver) mountedHolds() map[string][]string {
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		d.log.Warn("cannot read the table of mounts", "error", err)
		return nil
	}
	holds := map[string][]string{}
	for _, m := range mounts {
		// The root of a volume's mount is DATA/holds/ID/NAME.
		if dir := filepath.Dir(m.Root); filepath.Base(filepath.Dir(dir)) == hold.Folder {
			holds[filepath.Base(dir)] = append(holds[filepath.Base(dir)], m.Mountpoint)
		}
	}
	return holds
}

func isMounted(path string) (bool, error) {
	mounted, err := mountinfo.Mounted(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return mounted, err
}

func internal(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.Internal, err.Error())
}
