package job

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"strings"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/internal/api/hfproxy"
)

// Hubs say where a job's requests go if they are not for what it holds.
type Hubs struct {
	// Own is the hub that the held releases came from, and Setting the one that this command's settings name.
	Own, Setting string
	// Daemon connects to the endpoint that stands for Own. It is nil on a machine that has no daemon.
	Daemon func(context.Context) (net.Conn, error)
	// Check fails for a path and query that no hub may be asked for.
	Check func(ctx context.Context, query string) error
}

// endpointVariable has the address of the job's endpoint, whatever the job has made of HF_ENDPOINT.
const endpointVariable = "KETTLE_JOB_ENDPOINT"

// cacheVariable has the path of the job's cache, which lasts as long as its endpoint.
const cacheVariable = "KETTLE_JOB_CACHE"

// isNested reports whether this process's hub clients use another job's endpoint.
func isNested() bool {
	outer := os.Getenv(endpointVariable)
	return outer != "" && outer == os.Getenv("HF_ENDPOINT")
}

func outerServes() bool {
	_, err := os.Stat(os.Getenv(cacheVariable))
	return err == nil
}

// serve starts the job's endpoint. It is in this process, so it outlasts a restart of the daemon, as the holds do.
func serve(releases []hfproxy.Release, names Names, hubs Hubs) (address string, stop func(), err error) {
	handler, err := hfproxy.NewJob(releases, hubs.Own, hubs.Daemon, os.Getenv("HF_ENDPOINT"), hubs.Check)
	if err != nil {
		return "", nil, err
	}
	if isNested() {
		handler.Outer = &hfproxy.Outer{Serves: outerServes, Commit: names.Commit}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		handler.Close()
		return "", nil, fmt.Errorf("cannot give the job an endpoint: %w; check that the loopback interface is up", err)
	}
	server := api.New(listener)
	server.Handle("/", handler)
	ctx, cancel := context.WithCancel(context.Background())
	go func() { _ = server.Serve(ctx) }() // The job notices if it fails.
	return "http://" + listener.Addr().String(), func() {
		cancel()
		handler.Close()
	}, nil
}

func endpointVariables(address string, hubs Hubs) []string {
	// A kettle command in the job must not take the job's endpoint for its hub.
	variables := []string{"HF_ENDPOINT=" + address, endpointVariable + "=" + address, "KETTLE_HUB=" + hubs.Setting}
	// Python sends even loopback requests to a proxy, unless it is told not to. Programs differ in which spelling they
	// read.
	for name, other := range map[string]string{"no_proxy": "NO_PROXY", "NO_PROXY": "no_proxy"} {
		if list := cmp.Or(os.Getenv(name), os.Getenv(other)); list != "*" {
			variables = append(variables, name+"="+strings.TrimPrefix(list+",127.0.0.1", ","))
		}
	}
	return variables
}
