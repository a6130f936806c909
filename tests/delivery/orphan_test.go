//go:build linux

package delivery

import (
	"bufio"
	"errors"
	"os"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// Python's hold and watch run these commands in a session of their own, so only the pipes tell them that the program has been killed.
func TestACommandThatNobodyReadsStopsWaitingForItsDaemon(t *testing.T) {
	c := cluster.New(t, 0, public)
	n := c.Me().Serve()
	n.Kill()
	for _, args := range [][]string{{"watch", public.Name}, {"run", public.Name, "--", "true"}} {
		reader, writer, err := os.Pipe()
		c.Must(err)
		command := n.With("KETTLE_DATA="+n.Data).Command("kettle", args...)
		command.Stdout, command.Stderr = writer, writer
		c.Must(errors.Join(command.Start(), writer.Close()))
		said, err := bufio.NewReader(reader).ReadString('\n')
		c.Must(errors.Join(err, reader.Close()))
		var ended atomic.Bool
		go func() { _ = command.Wait(); ended.Store(true) }()
		c.Await(args[0]+" to end, after it said "+said, ended.Load)
	}
}
