package speed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/lab/process"
)

const nginxConfig = `daemon off; user root; worker_processes %d; pid nginx.pid; error_log stderr;
events {}
http {
	client_body_temp_path .; proxy_temp_path .; fastcgi_temp_path .; uwsgi_temp_path .; scgi_temp_path .;
	access_log off; sendfile on; keepalive_requests 1000000;
	server { listen %s reuseport; root %s; }
}
`

// nginxTo is serveTo with nginx as the server. Its start counts too, and takes about ten milliseconds.
func nginxTo(streams int) func(context.Context, *release, string) error {
	return func(ctx context.Context, r *release, dir string) error {
		address := fmt.Sprintf("127.%d.%d.1:%d", 1+rand.N(254), rand.N(256), port)
		config := filepath.Join(dir, "nginx.conf")
		if err := os.WriteFile(config, fmt.Appendf(nil, nginxConfig, 4*streams, address, r.dir), 0o600); err != nil {
			return err
		}
		server, err := process.Start(exec.Command("nginx", "-p", dir, "-c", config))
		if err != nil {
			return err
		}
		defer server.Wait()
		defer server.Signal(syscall.SIGTERM)
		for deadline := time.Now().Add(joinTimeout); ; time.Sleep(time.Millisecond) {
			if err := r.download(ctx, "http://"+address, streams); !errors.Is(err, syscall.ECONNREFUSED) || time.Now().After(deadline) {
				return err
			}
		}
	}
}
