package delivery

import (
	"context"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

func TestAnUnpinThatWasInterruptedWhileTheDaemonWasPausedIsNotCarriedOut(t *testing.T) {
	m := newMachine(t, 0, public)
	root := m.user(0)
	root.Run(0, "kettle", "pull", public.Name, "--to", "got")
	root.Run(0, "kettle", "pin", public.Name)
	for range 3 {
		m.node.Pause()
		for range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
			_, err := local.Client{Data: m.node.Data}.Manage(ctx, inventory.Request{Action: inventory.Unpin, Names: []string{public.Name}})
			if cancel(); err == nil {
				t.Fatal("a paused daemon has answered")
			}
		}
		m.node.Signal(syscall.SIGCONT)
		root.Run(0, "kettle", "ls")
		m.contains(root.Run(2, "kettle", "rm", public.Name).Stderr, "is pinned")
	}
}
