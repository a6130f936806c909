package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

// ownedVariable is set by a library that runs the command for a program. A scheduler may signal every process of that program,
// which then goes on. So the command ends at the first byte of its input, or at its end.
const ownedVariable = "KETTLE_WATCH_OWNED"

// parentPause spaces the looks at the command's parent.
const parentPause = 20 * time.Millisecond

func isOwned() bool { return os.Getenv(ownedVariable) != "" }

func endWithInput(cmd *cobra.Command) (release func()) {
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGTERM)
	ctx, cancel := context.WithCancel(cmd.Context())
	cmd.SetContext(ctx)
	go func() {
		_, _ = cmd.InOrStdin().Read(make([]byte, 1))
		cancel()
	}()
	return cancel
}

// endWithProgram is endWithInput for an owned command that changes a name. A dead trainer's step must not become the latest after those
// of its next run. So the command also ends with its parent, since a process that the program has forked may hold the input open.
func endWithProgram(cmd *cobra.Command) (release func()) {
	if !isOwned() {
		return func() {}
	}
	parent, end := os.Getppid(), endWithInput(cmd)
	go func(ctx context.Context) {
		defer end()
		for os.Getppid() == parent {
			if sleep(ctx, parentPause) != nil {
				return
			}
		}
	}(cmd.Context())
	return end
}
