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
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/process"
)

const (
	port = 7480
	// noHub refuses connections. The release is pulled by its identifier, so no hub is needed.
	noHub       = "http://127.0.0.1:1"
	joinTimeout = 30 * time.Second
	pullTimeout = 10 * time.Minute
)

// site is the holders of one build. A new daemon with an empty disk joins them for each pull.
type site struct {
	cfg     Config
	release *release
	dir     string

	kettle  client.Kettle
	id      string
	last    netip.Addr // the address that was given out last
	seeds   []string
	holders []*process.Process
}

func (s *site) start(ctx context.Context, binary string) error {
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
	for _, node := range nodes {
		daemon, err := s.serve(node)
		if err != nil {
			return err
		}
		s.holders = append(s.holders, daemon)
	}
	// The holders take turns, since one that links to a file disturbs another that is hashing it.
	for _, node := range nodes {
		if err := s.awaitMembers(ctx, node, len(nodes)); err != nil {
			return err
		}
		if _, err := output(ctx, s.kettle.Add(node, client.Request{To: s.release.dir})); err != nil {
			return err
		}
	}
	id, err := output(ctx, []string{s.kettle.Binary, "hash", s.release.dir})
	s.id = strings.TrimSpace(string(id))
	return err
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

func (s *site) serve(node client.Node) (*process.Process, error) {
	node.Join = s.seeds
	args := s.kettle.Serve(node)
	return process.Start(exec.Command(args[0], args[1:]...))
}

func (s *site) awaitMembers(ctx context.Context, node client.Node, members int) error {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	for ctx.Err() == nil {
		var status struct{ Members int }
		text, err := output(ctx, s.kettle.Status(node))
		if err == nil && json.Unmarshal(text, &status) == nil && status.Members >= members {
			return nil
		}
		time.Sleep(50 * time.Millisecond)
	}
	return fmt.Errorf("the daemon at %v did not join its site: %w", node.Listen, ctx.Err())
}

func (s *site) measure(ctx context.Context, dir string) (result Result, err error) {
	result.Subject = s.kettle.Binary
	node := s.newNode(filepath.Join(dir, "data"))
	node.Flags = s.cfg.Flags
	daemon, err := s.serve(node)
	if err != nil {
		return result, err
	}
	defer daemon.Wait()
	defer daemon.Signal(syscall.SIGTERM) // It says goodbye, so that the next puller does not wait for it.
	if err := s.awaitMembers(ctx, node, len(s.holders)+1); err != nil {
		return result, err
	}

	request := client.Request{Target: s.id, To: filepath.Join(dir, "release"), Timeout: pullTimeout}
	result.NeighbourSpeed, err = beside(ctx, s.cfg.Neighbour, dir, func() error {
		args := s.kettle.Pull(node, request)
		pull := exec.CommandContext(ctx, args[0], args[1:]...)
		began, before := time.Now(), s.holdersCPU()+daemon.CPU()
		if text, err := pull.CombinedOutput(); err != nil {
			return fmt.Errorf("pull: %w\n%s", err, text)
		}
		result.Elapsed = time.Since(began)
		result.CPU = s.holdersCPU() + daemon.CPU() - before + pull.ProcessState.UserTime() + pull.ProcessState.SystemTime()
		return nil
	})
	if err != nil {
		return result, err
	}
	_, result.PeakMemory = daemon.Memory()
	return result, s.release.compare(request.To)
}

func (s *site) holdersCPU() (total time.Duration) {
	for _, holder := range s.holders {
		total += holder.CPU()
	}
	return total
}

func output(ctx context.Context, args []string) ([]byte, error) {
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, args[0], args[1:]...)
	cmd.Stderr = &stderr
	text, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("kettle %s: %w\n%s", args[1], err, &stderr)
	}
	return text, nil
}
