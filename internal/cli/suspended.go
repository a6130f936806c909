package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
)

// A scheduler may stop every process of a job, and so the embedded node that other commands depend on. They name it, and after
// suspendedLooks they end it and start another. A kill loses nothing that was verified, and the node's own command goes on when it is resumed.
const suspendedLooks, suspendedPause = 5, time.Second

// outlastSuspension does that until stop is called.
func outlastSuspension(ctx context.Context, client local.Client, waiting func(reason string)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var looking sync.WaitGroup
	looking.Go(func() {
		for last, looks := 0, 0; ctx.Err() == nil; _ = sleep(ctx, suspendedPause) {
			pid := client.Suspended(ctx)
			if looks++; pid != last && ctx.Err() == nil {
				last, looks = pid, 0
				waiting("")
			}
			if pid == 0 {
				continue
			}
			waiting(fmt.Sprintf("process %d is using %s, and is suspended; resume it or end it", pid, client.Data))
			if looks >= suspendedLooks && isEmbeddedNode(pid) {
				_ = syscall.Kill(pid, syscall.SIGKILL) // Another user's is waited for.
			}
		}
	})
	return func() {
		cancel()
		looking.Wait()
	}
}

func isEmbeddedNode(pid int) bool {
	arguments, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // It may have ended.
	_, rest, _ := strings.Cut(string(arguments), "\x00")
	return rest == embeddedCommand+"\x00"
}

// mayHaveBeenEnded reports whether a node that lived so long may have been ended by outlastSuspension.
func mayHaveBeenEnded(node *os.ProcessState, life time.Duration) bool {
	return node != nil && node.Sys().(syscall.WaitStatus).Signal() == syscall.SIGKILL && life >= suspendedLooks*suspendedPause
}
