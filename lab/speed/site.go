package speed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/process"
)

const (
	port = 7480
	// noHub refuses connections. The release is pulled by its identifier, so no hub is needed.
	noHub          = "http://127.0.0.1:1"
	joinTimeout    = 30 * time.Second
	commandTimeout = 10 * time.Minute
)

// site is the holders of one build. A new daemon with an empty disk joins them for each trial.
type site struct {
	cfg     Config
	release *release
	dir     string

	kettle  client.Kettle
	id      string
	last    netip.Addr // the address that was given out last
	seeds   []string
	holders []*process.Process
	first   client.Node // of the holders
}

func (s *site) start(ctx context.Context, binary string) (err error) {
	s.kettle.Binary = binary
	s.last = netip.AddrFrom4([4]byte{127, byte(1 + rand.N(254)), byte(rand.N(256)), 0})
	if err := errors.Join(os.Mkdir(s.dir, 0o755), s.kettle.Prepare(ctx, s.dir, nil)); err != nil {
		return err
	}
	nodes := make([]client.Node, s.cfg.Holders)
	for i := range nodes {
		nodes[i] = s.newNode(filepath.Join(s.dir, fmt.Sprint("holder", i)))
		s.seeds = append(s.seeds, nodes[i].Listen.String())
	}
	for i := range nodes {
		nodes[i].Join = s.seeds
	}
	s.first = nodes[0]
	if s.holders, err = s.serve(ctx, len(nodes), nodes); err != nil {
		return err
	}
	var group errgroup.Group
	for _, node := range nodes {
		group.Go(func() error {
			_, err := output(ctx, s.kettle.Add(node, client.Request{To: s.release.dir}))
			return err
		})
	}
	s.id, err = output(ctx, []string{s.kettle.Binary, "hash", s.release.dir})
	return errors.Join(err, group.Wait())
}

func (s *site) stop() {
	for _, holder := range s.holders {
		holder.Kill()
	}
}

func (s *site) newNode(data string) client.Node {
	s.last = s.last.Next()
	return client.Node{Data: data, Site: "main", Listen: netip.AddrPortFrom(s.last, port), Hub: noHub}
}

// serve starts some daemons, and waits until each sees so many members. The caller must stop them, also after an error.
func (s *site) serve(ctx context.Context, members int, nodes []client.Node) (daemons []*process.Process, _ error) {
	for _, node := range nodes {
		args := s.kettle.Serve(node)
		daemon, err := process.Start(exec.Command(args[0], args[1:]...))
		if err != nil {
			return daemons, err
		}
		daemons = append(daemons, daemon)
	}
	for _, node := range nodes {
		if err := s.awaitMembers(ctx, node, members); err != nil {
			return daemons, err
		}
	}
	return daemons, nil
}

func (s *site) awaitMembers(ctx context.Context, node client.Node, members int) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for ctx.Err() == nil {
		var status struct{ Members int }
		text, err := output(ctx, s.kettle.Status(node))
		if err == nil && json.Unmarshal([]byte(text), &status) == nil && status.Members >= members {
			return nil
		}
		time.Sleep(50 * time.Millisecond)
	}
	return fmt.Errorf("the daemon at %v did not join its site: %w", node.Listen, ctx.Err())
}

func output(ctx context.Context, args []string) (string, error) {
	return outputOf(exec.CommandContext(ctx, args[0], args[1:]...))
}

func outputOf(cmd *exec.Cmd) (string, error) {
	var stderr bytes.Buffer
	cmd.Stderr, cmd.Env = &stderr, append(cmd.Environ(), "HF_ENDPOINT="+noHub) // A pull that finds no daemon asks its own hub.
	text, err := cmd.Output()
	if err != nil {
		return "", fmt.Errorf("%s %s: %w\n%s", filepath.Base(cmd.Path), cmd.Args[1], err, &stderr)
	}
	return strings.TrimSpace(string(text)), nil
}
