package csi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

const (
	// redial is the pause between attempts to reach a daemon that is not there.
	redial = 200 * time.Millisecond
	// replyTime is how long before a call's deadline the driver answers that a volume is not ready.
	replyTime = 2 * time.Second

	noDaemon = "the Kettle daemon on this machine does not answer in "
)

// download has the daemon get and hold one volume's files. It is that pull's observer.
type download struct {
	volume volume
	log    *slog.Logger
	cancel context.CancelFunc
	// lastAsked is guarded by the volume's lock.
	lastAsked time.Time

	// done is closed when result or err is set.
	done   chan struct{}
	result mount
	err    error
	pull   *pull.Pull
	// commit is set if the pod must get what it had before. A damaged folder is repaired, and not replaced by a later version.
	commit string

	mu      sync.Mutex // guards the rest
	waiting string
	planned []source.Entry
	files   map[source.Key]status.File
}

// startDownload is also given what the path had before a reboot, if anything. A pod keeps its tag even if that has been retired since.
func startDownload(daemon local.Client, path string, v volume, before mount, log *slog.Logger) *download {
	ctx, cancel := context.WithCancel(context.Background())
	d := &download{
		volume: v, log: log.With("path", path), cancel: cancel, done: make(chan struct{}), files: map[source.Key]status.File{},
	}
	go func() {
		defer close(d.done)
		d.result, d.err = d.run(ctx, daemon, path, before)
	}()
	return d
}

// run outlasts restarts of the daemon, and keeps to the commit that it began with.
func (d *download) run(ctx context.Context, daemon local.Client, path string, before mount) (mount, error) {
	for {
		result, err := d.try(ctx, daemon, path, before)
		if !errors.Is(err, local.ErrUnreachable) {
			return result, err
		}
		d.Waiting(noDaemon + daemon.Data)
		select {
		case <-ctx.Done():
			return result, ctx.Err()
		case <-time.After(redial):
		}
	}
}

// try makes no pull if the volume gets again what it had.
func (d *download) try(ctx context.Context, daemon local.Client, path string, before mount) (mount, error) {
	hub, err := daemon.Hub(ctx)
	if err != nil {
		return mount{}, err
	}
	if d.pull == nil && before.Choice.IsZero() {
		if before, err = recallMount(ctx, daemon, path, d.volume.choice); err != nil {
			return mount{}, err
		}
	}
	if d.pull == nil && before.Fixed && before.Choice == d.volume.digest() {
		d.commit = before.Result.Commit
		if intact, err := before.isIntact(ctx, daemon, path); intact || err != nil {
			return before, err
		}
	}
	if d.pull == nil {
		if d.pull, err = d.newPull(ctx, daemon, hub, path); err != nil {
			return mount{}, err
		}
	}
	result, err := holdVolume(ctx, daemon, d.pull, path)
	if d.commit != "" && errcode.Is(err, errcode.Changed) {
		err = errcode.New(errcode.RevisionNotFound, "this pod's copy of commit %s is damaged, and that version has been withdrawn; "+
			"replace the pod to get the present version", d.commit)
	}
	listing := d.pull.Held().Listing
	fixed := listing.Published != nil || listing.Origin() == source.NoOrigin && !listing.Secret()
	return mount{Choice: d.volume.digest(), Result: result, Fixed: fixed}, err
}

// holdVolume runs a volume's pull. After a reboot the volume still holds what it had before, and its branch may have
// moved. It is not mounted, so that hold gives way if there is no room for both.
func holdVolume(ctx context.Context, daemon local.Client, p *pull.Pull, path string) (pull.Result, error) {
	result, err := p.Run(ctx, daemon)
	if !errcode.Is(err, errcode.NoSpace) {
		return result, err
	}
	if held, _ := daemon.Volumes(ctx, nil); !slices.Contains(held, path) || daemon.EndVolume(ctx, path) != nil {
		return result, err
	}
	return p.Run(ctx, daemon)
}

// newPull completes a short identifier, if that is what the volume names.
func (d *download) newPull(ctx context.Context, daemon local.Client, hub, path string) (*pull.Pull, error) {
	v := d.volume
	if v.address.ShortID != "" {
		id, err := daemon.Expand(ctx, v.address.ShortID, v.token, d.Waiting)
		if err != nil {
			return nil, err
		}
		v.address = source.Address{Target: source.Target{ID: id}}
	}
	request := v.request(hub, path)
	request.Commit = d.commit
	return pull.New(request, d), nil
}

func (v volume) request(hub, path string) pull.Request {
	address := v.address.OnHub(hub)
	request := pull.Request{
		Target: address.Target, Path: address.Path, SHA256: address.SHA256, Filter: v.filter, Token: v.token,
		Hold: &hold.Terms{Volume: path},
	}
	// The driver is root, but it asks for whoever can create a pod. They get an ordinary user's rights.
	request.Target.Confined = true
	if address.Origin() == source.HTTPOrigin {
		request.Token = address.Presigned // The hub's token is not for other servers.
	}
	return request
}

// wait reports whether the download has ended.
func (d *download) wait(ctx context.Context) (ended bool) {
	defer func() { d.lastAsked = time.Now() }()
	select {
	case <-d.done:
		return true
	case <-ctx.Done():
		return false
	}
}

// confirm checks again that the volume's token has access to a download that has succeeded, and fails the download if not.
// It reports whether that is known. It does not hash the files again, which might outlast every call.
func (d *download) confirm(ctx context.Context, daemon local.Client) (known bool) {
	if d.pull == nil {
		return true
	}
	err := d.pull.Confirm(ctx, daemon)
	if errors.Is(err, local.ErrUnreachable) {
		d.Waiting(noDaemon + daemon.Data)
		return false
	} else if err != nil && ctx.Err() != nil {
		return false
	}
	d.err = err
	return true
}

// inTimeToReply returns a context that ends a little before a call's, so that the answer still reaches the kubelet.
func inTimeToReply(ctx context.Context) (context.Context, context.CancelFunc) {
	deadline, ok := ctx.Deadline()
	if !ok {
		return context.WithCancel(ctx)
	}
	return context.WithDeadline(ctx, deadline.Add(-min(time.Until(deadline)/4, replyTime)))
}

func (d *download) stop() {
	d.cancel()
	<-d.done
}

// describe says how far the download is, and what it is waiting for.
func (d *download) describe() string {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.planned == nil {
		return d.waiting
	}
	var held, size int64
	waiting := d.waiting
	for _, e := range d.planned {
		held += d.files[e.Key].Held
		size += e.Key.Size
		if waiting == "" {
			waiting = d.files[e.Key].Waiting
		}
	}
	text := fmt.Sprintf("this machine has %s of %s", humanize.IBytes(uint64(held)), humanize.IBytes(uint64(size)))
	if waiting != "" {
		text += "; " + waiting
	}
	return text
}

// Waiting implements pull.Observer.
func (d *download) Waiting(reason string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.waiting = reason
}

// Note implements pull.Observer.
func (d *download) Note(text string) { d.log.Info(text) }

// Planned implements pull.Observer.
func (d *download) Planned(plan pull.Plan) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.planned = plan.Files
}

// Progress implements pull.Observer.
func (d *download) Progress(f status.File) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.files[f.Key] = f
}

// Placed implements pull.Observer.
func (*download) Placed(pull.File) {}

// statusOf turns a pull's error into the driver's.
func statusOf(err error) error {
	code := codes.Internal
	switch errcode.From(err).Kind {
	case errcode.Invalid:
		code = codes.InvalidArgument
	case errcode.RepoNotFound, errcode.RevisionNotFound, errcode.FileNotFound:
		code = codes.NotFound
	case errcode.Denied:
		return grpcstatus.Errorf(codes.PermissionDenied, "%v (a volume's token comes from its nodePublishSecretRef)", err)
	case errcode.NoSpace:
		code = codes.ResourceExhausted
	case errcode.Throttled, errcode.Unavailable:
		code = codes.Unavailable
	}
	return grpcstatus.Error(code, err.Error())
}
