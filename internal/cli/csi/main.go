// Package csi is a Container Storage Interface driver for inline, read-only volumes. A volume is a bind mount of a
// folder that the machine's daemon holds for it.
//
// The daemon knows each volume's hold by the path of its mount, the kernel knows which paths are mounted, and a record of
// the driver's says what each was asked to be. So either process can restart at any time, and a pod's reads involve neither.
package csi

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"github.com/spf13/pflag"
	"google.golang.org/grpc"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/build"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/redact"
)

// Name is what a pod gives as its volume's driver.
const Name = "csi.kettle-swarm.github.io"

const defaultSocket = "/csi/csi.sock"

// Main runs the command line args and returns the process's exit code.
func Main(args []string, stderr io.Writer) int {
	flags := pflag.NewFlagSet("kettle-csi", pflag.ContinueOnError)
	flags.SetOutput(stderr)
	socket := flags.String("socket", "", "`PATH` of the Unix socket on which to answer the kubelet (default $CSI_ENDPOINT, else "+defaultSocket+")")
	state := flags.String("state", "", "`DIR` for the records of volumes, which must outlast a reboot (default the socket's folder, with .state added)")
	data := flags.String("data", "/var/lib/kettle", "the daemon's data `DIR`")
	nodeID := flags.String("node-id", "", "`NAME` of this machine in the cluster")
	err := flags.Parse(args)
	if errors.Is(err, pflag.ErrHelp) {
		return 0
	}
	if err == nil && (*nodeID == "" || flags.NArg() > 0) {
		err = errors.New("give --node-id, and no other arguments than flags")
	}
	path := strings.TrimPrefix(cmp.Or(*socket, os.Getenv("CSI_ENDPOINT"), defaultSocket), "unix://")
	if err == nil {
		err = config.RefuseRepeats(flags, args)
	}
	if err == nil && strings.Contains(path, "://") {
		err = fmt.Errorf("cannot listen at %s; give unix:///PATH", path)
	}
	if err == nil {
		path, err = filepath.Abs(path)
	}
	if err != nil {
		fmt.Fprintf(stderr, "kettle-csi: %v\nSee 'kettle-csi --help'.\n", err)
		return 2
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	log := slog.New(slog.NewJSONHandler(stderr, &slog.HandlerOptions{ReplaceAttr: redact.Attr}))
	syscall.Umask(0o077) // Whoever can call the driver can mount over any folder.
	records := mountRecords(cmp.Or(*state, filepath.Dir(path)+".state"))
	if err := records.open(filepath.Dir(path)); err != nil {
		log.Warn("cannot prepare the folder for the records of volumes; give a writable --state", "error", err)
	}
	d := newDriver(local.Client{Data: *data}, *nodeID, records, log)
	if err := serve(ctx, d, path); err != nil {
		log.Error("cannot serve", "error", err)
		return 1
	}
	return 0
}

// serve answers the kubelet until ctx ends. The kubelet repeats the calls that this cuts short.
func serve(ctx context.Context, d *driver, socket string) error {
	if err := os.Remove(socket); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	listener, err := net.Listen("unix", socket)
	if err != nil {
		return err
	}
	server := grpc.NewServer(grpc.WaitForHandlers(true))
	spec.RegisterIdentityServer(server, identity{})
	spec.RegisterNodeServer(server, d)
	go d.sweepUntil(ctx)
	d.log.Info("serving", "driver", Name, "socket", socket, "data", d.daemon.Data)
	failed := make(chan error, 1)
	go func() { failed <- server.Serve(listener) }()
	select {
	case err := <-failed:
		return err
	case <-ctx.Done():
		server.Stop()
		return nil
	}
}

// identity says who the driver is. It has no controller, since there is nothing to create or attach.
type identity struct {
	spec.UnimplementedIdentityServer
}

func (identity) GetPluginInfo(context.Context, *spec.GetPluginInfoRequest) (*spec.GetPluginInfoResponse, error) {
	return &spec.GetPluginInfoResponse{Name: Name, VendorVersion: build.Version()}, nil
}

func (identity) GetPluginCapabilities(context.Context, *spec.GetPluginCapabilitiesRequest,
) (*spec.GetPluginCapabilitiesResponse, error) {
	return &spec.GetPluginCapabilitiesResponse{}, nil
}

// Probe does not ask the daemon. Restarting the driver would not bring that back, and unmounting works without it.
func (identity) Probe(context.Context, *spec.ProbeRequest) (*spec.ProbeResponse, error) {
	return &spec.ProbeResponse{}, nil
}
