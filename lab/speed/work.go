package speed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// Work is something that a user does with a release.
type Work struct {
	// References name the plain tools that it is compared with. The fastest counts, unless the work must do what they all
	// do. Then NeedsAll is set, and the slowest counts.
	References []string
	NeedsAll   bool
	// do has a new daemon, with an empty disk, do the work. It times one step, and checks the outcome.
	do func(ctx context.Context, t *trial) error
}

// crowd is how many jobs or streams start together.
const crowd = 8

// Works are what can be timed.
var Works = map[string]Work{
	"late":      {References: []string{"curl"}, do: pullLate},
	"hub":       {References: []string{"curl"}, do: pullFromHub},
	"again":     {References: []string{"cp-stored"}, do: pullAgain},
	"in-place":  {References: []string{"read", "read-direct"}, do: pullInPlace},
	"step":      {References: []string{"curl"}, do: pullStep},
	"add":       {References: []string{"cp", "sha256"}, NeedsAll: true, do: add},
	"publish":   {References: []string{"cp", "sha256"}, NeedsAll: true, do: publish},
	"path":      {References: []string{"read", "read-direct"}, do: holdFor(1)},
	"path8":     {References: []string{"read", "read-direct"}, do: holdFor(crowd)},
	"run":       {References: []string{"read", "read-direct"}, do: runJob},
	"endpoint":  {References: []string{"http"}, do: downloadBy(1)},
	"endpoint8": {References: []string{"http8"}, do: downloadBy(crowd)},
}

func pullLate(ctx context.Context, t *trial) error {
	to := filepath.Join(t.dir, "pulled")
	if _, err := t.timeCommands(ctx, t.pull(to)); err != nil {
		return err
	}
	return t.release.compare(to)
}

// pullFromHub starts a site of one, and a hub with no limit that runs in this process.
func pullFromHub(ctx context.Context, t *trial) error {
	repo := hub.Repo{Name: "org/model"}
	for _, name := range t.release.names {
		data, err := os.ReadFile(filepath.Join(t.release.dir, name))
		if err != nil {
			return err
		}
		repo.Files = append(repo.Files, hub.File{Path: name, Size: t.release.shardSize, Data: bytes.NewReader(data)})
	}
	server, err := hub.Start(hub.Config{Sites: []hub.Site{{Name: "main", Listen: "127.0.0.1:0"}}, Repos: []hub.Repo{repo}})
	if err != nil {
		return err
	}
	defer server.Close()
	t.stopDaemons()
	t.node = t.newNode(filepath.Join(t.dir, "alone"))
	t.node.Hub, t.node.Join, t.node.Flags = server.URL("main"), []string{t.node.Listen.String()}, t.cfg.Flags
	if err := t.startDaemons(ctx, 1, t.node); err != nil {
		return err
	}
	if _, err := output(ctx, t.command("add", t.kettle.Binary)); err != nil { // That waits until the site has formed.
		return err
	}
	to := filepath.Join(t.dir, "pulled")
	if _, err := t.timeCommands(ctx, t.command("pull", repo.Name, "--to", to)); err != nil {
		return err
	}
	return t.release.compare(to)
}

// pullAgain pulls into a second folder, which cannot have links to the node's files.
func pullAgain(ctx context.Context, t *trial) error {
	if _, err := output(ctx, t.pull(filepath.Join(t.dir, "first"))); err != nil {
		return err
	}
	return pullLate(ctx, t)
}

// pullInPlace pulls into a folder that has the files already.
func pullInPlace(ctx context.Context, t *trial) error {
	if _, err := output(ctx, t.pull(filepath.Join(t.dir, "pulled"))); err != nil {
		return err
	}
	return pullLate(ctx, t)
}

// pullStep pulls the successor of a stored release, which one holder has.
func pullStep(ctx context.Context, t *trial) (err error) {
	dir, to := filepath.Join(t.site.dir, "successor"), filepath.Join(t.dir, "pulled")
	defer func() { err = errors.Join(err, removeInParallel(dir)) }()
	next, err := t.release.successor(ctx, dir)
	if err != nil {
		return err
	}
	id, err := output(ctx, t.kettle.Add(t.first, client.Request{To: dir}))
	if err := errors.Join(err, t.store(ctx)); err != nil {
		return err
	}
	if _, err := t.timeCommands(ctx, t.command("pull", id, "--to", to)); err != nil {
		return err
	}
	_, err = output(ctx, []string{t.kettle.Binary, "rm", "--data", t.first.Data, id})
	return errors.Join(err, next.compare(to))
}

func add(ctx context.Context, t *trial) error {
	id, err := t.timeCommands(ctx, t.command("add", t.release.dir))
	if err == nil && id != t.id {
		err = fmt.Errorf("add printed %q, and hash %q", id, t.id)
	}
	return err
}

// publish starts a site of two, whose disks are both the measured one.
func publish(ctx context.Context, t *trial) error {
	if err := t.leaveForPair(ctx); err != nil {
		return err
	}
	if _, err := t.timeCommands(ctx, t.command("publish", t.release.dir, namespace+"/model@1")); err != nil {
		return err
	}
	to := filepath.Join(t.dir, "pulled")
	if _, err := output(ctx, t.command("pull", namespace+"/model@1", "--to", to)); err != nil {
		return err
	}
	return t.release.compare(to)
}

// holdFor has some jobs ask at once for the path of a stored release.
func holdFor(jobs int) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error {
		if err := t.store(ctx); err != nil {
			return err
		}
		folder, err := t.timeCommands(ctx, slices.Repeat([][]string{t.command("path", t.id)}, jobs)...)
		if err != nil {
			return err
		}
		return t.release.compare(folder)
	}
}

// runJob starts a job that does nothing, on a release that an earlier one holds.
func runJob(ctx context.Context, t *trial) error {
	folder, err := output(ctx, t.command("path", t.id))
	if err == nil {
		_, err = t.timeCommands(ctx, t.command("run", t.id, "--", "true"))
	}
	if err != nil {
		return err
	}
	return t.release.compare(folder)
}

// downloadBy gets a stored release from the endpoint, over some connections.
func downloadBy(streams int) func(context.Context, *trial) error {
	return func(ctx context.Context, t *trial) error {
		if err := t.store(ctx); err != nil {
			return err
		}
		url := fmt.Sprintf("http://%v/webseed/%s/release", client.Endpoint(t.node), t.id)
		return t.time(ctx, func() error { return t.release.download(ctx, url, streams) })
	}
}
