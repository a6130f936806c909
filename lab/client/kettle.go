package client

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/lab/serveargs"
)

const (
	kettlePackage = "github.com/kettle-swarm/kettle/cmd/kettle"
	// A daemon may bind the port after its own, so its endpoint takes the next but one.
	endpointOffset = 2
)

// Kettle runs a kettle binary. It relies only on the command line that every
// version has, so that old versions can be measured beside new ones.
type Kettle struct {
	// Binary is the program. If it is empty, Prepare builds one from the source
	// that the working directory is in.
	Binary string

	keyFile string
	// reports is set if pull has --json.
	reports bool
}

// Build compiles kettle into dir, and returns its path.
func Build(ctx context.Context, dir string) (string, error) {
	binary := filepath.Join(dir, "kettle")
	build := exec.CommandContext(ctx, "go", "build", "-o", binary, kettlePackage)
	build.Env = append(build.Environ(), "CGO_ENABLED=0") // as a release is
	if _, err := output(build); err != nil {
		return "", fmt.Errorf("build kettle (run the lab inside the repository, or give --kettle): %w", err)
	}
	return binary, nil
}

// Prepare makes the fleet key.
func (k *Kettle) Prepare(ctx context.Context, dir string, _ []File) (err error) {
	if k.Binary == "" {
		if k.Binary, err = Build(ctx, dir); err != nil {
			return err
		}
	}
	key, err := output(exec.CommandContext(ctx, k.Binary, "keygen"))
	if err != nil {
		return err
	}
	help, _ := exec.CommandContext(ctx, k.Binary, "pull", "--help").CombinedOutput()
	k.reports = bytes.Contains(help, []byte("--json"))
	k.keyFile = filepath.Join(dir, "fleet.key")
	return os.WriteFile(k.keyFile, key, 0o600)
}

// FollowsLinks implements [Client].
func (*Kettle) FollowsLinks() bool { return true }

// Serve implements [Client].
func (k *Kettle) Serve(n Node) []string {
	args := []string{
		k.Binary, "serve", "--data", n.Data, "--site", n.Site, "--listen", n.Listen.String(),
		"--join", strings.Join(n.Join, ","), "--key-file", k.keyFile, "--hub", n.Hub,
		"--endpoint", Endpoint(n).String(),
	}
	for _, site := range slices.Sorted(maps.Keys(n.Remotes)) {
		args = append(args, "--remote", site+"="+strings.Join(n.Remotes[site], ","))
	}
	if n.WANRate > 0 {
		args = append(args, "--wan-rate", strconv.FormatInt(n.WANRate, 10))
	}
	return serveargs.KeepLast(append(args, n.Flags...))
}

// Endpoint returns where a Kettle node serves hub clients and the live page.
func Endpoint(n Node) netip.AddrPort {
	return netip.AddrPortFrom(n.Listen.Addr(), n.Listen.Port()+endpointOffset)
}

// Status implements [Client].
func (k *Kettle) Status(n Node) []string {
	return []string{k.Binary, "status", "--data", n.Data, "--json"}
}

// GiveUp returns the command line by which an operator declares the silent machines dead.
func (k *Kettle) GiveUp(n Node) []string { return []string{k.Binary, "give-up", "--data", n.Data} }

// Add implements [Client].
func (k *Kettle) Add(n Node, r Request) []string {
	return []string{k.Binary, "add", "--data", n.Data, r.To}
}

// Pull implements [Client].
func (k *Kettle) Pull(n Node, r Request) []string {
	args := []string{k.Binary, "pull", "--data", n.Data, r.Target, "--to", r.To, "--timeout", r.Timeout.String()}
	for _, glob := range r.Include {
		args = append(args, "--include", glob)
	}
	for _, glob := range r.Exclude {
		args = append(args, "--exclude", glob)
	}
	if k.reports {
		args = append(args, "--json")
	}
	return args
}
