package cli

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"
	"os"
	"runtime"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/job"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
)

// On a machine with no daemon, a command runs an embedded node, which has no peers. Other commands with the same hub and proxies call it
// meanwhile, and when it stops, one of them starts another. It is a process of its own, so that Ctrl-Z holds up only the command
// that it was meant for. It reads its settings from its input, and stops when that ends.

// embeddedCommand is the first argument with which a command starts its node.
const embeddedCommand = "embedded-node"

// embeddedSettings are the settings that an embedded node uses.
type embeddedSettings struct {
	// Data is bytes, since a path need not be UTF-8.
	Data              []byte
	Hub, Origins      string
	Namespaces        []string
	Quota, OriginRate int64
	KeepFree          config.Space
}

// embeddedState is what an embedded node writes once it answers, and again as it ends.
type embeddedState struct {
	Busy    bool
	Problem *errcode.Error
}

func (s embeddedState) err() error {
	switch {
	case s.Busy:
		return local.ErrBusy
	case s.Problem != nil:
		return s.Problem
	}
	return nil
}

// embed runs a node for as long as use takes.
func embed(settings config.Settings, use func() error) (err error) {
	if err := settings.CheckHub(); err != nil {
		return err
	}
	runtime.LockOSThread() // The kernel kills the node when the thread that started it ends.
	defer runtime.UnlockOSThread()
	child := job.Companion(embeddedCommand)
	child.Stderr = os.Stderr
	input, errInput := child.StdinPipe()
	output, errOutput := child.StdoutPipe()
	if err := errors.Join(errInput, errOutput, child.Start()); err != nil {
		return errcode.New(errcode.Unavailable, "no daemon answers, and this command cannot start a node of its own: %w", err)
	}
	var lost error // is set if use has lost the node
	defer func(began time.Time) {
		if _ = child.Wait(); lost != nil && mayHaveBeenEnded(child.ProcessState, time.Since(began)) {
			err = lost
		}
	}(time.Now())
	states := json.NewDecoder(output)
	hear := func() error {
		var state embeddedState
		if states.Decode(&state) != nil {
			return errcode.New(errcode.Unavailable, "this command's node has died; run the command again to resume")
		}
		return state.err()
	}
	_ = json.NewEncoder(input).Encode(embeddedSettings{ // If it has died, hear says so.
		[]byte(settings.Data), settings.Hub, originSettings(settings), settings.Namespaces,
		int64(settings.Quota), int64(settings.OriginRate), settings.KeepFree,
	})
	if err := hear(); err != nil {
		return err
	}
	if err = use(); errors.Is(err, local.ErrUnreachable) {
		lost = err
	}
	_ = input.Close()
	_ = child.Process.Signal(syscall.SIGCONT) // It may have been suspended by name, and only the command resumed.
	if nodeErr := hear(); err != nil && nodeErr != nil {
		return nodeErr
	}
	return err
}

func newEmbeddedCommand() *cobra.Command {
	return &cobra.Command{Use: embeddedCommand, Hidden: true, Args: cobra.NoArgs, RunE: func(cmd *cobra.Command, _ []string) error {
		var settings embeddedSettings
		if err := json.NewDecoder(cmd.InOrStdin()).Decode(&settings); err != nil {
			return errcode.New(errcode.Invalid, "this is started by other commands")
		}
		ctx, stop := context.WithCancel(cmd.Context())
		defer stop()
		go func() {
			_, _ = io.Copy(io.Discard, cmd.InOrStdin())
			stop()
		}()
		states := json.NewEncoder(cmd.OutOrStdout())
		err := runEmbedded(ctx, settings, func() { _ = states.Encode(embeddedState{}) })
		if errors.Is(err, local.ErrYielded) {
			err = nil
		}
		return states.Encode(embeddedState{Busy: errors.Is(err, local.ErrBusy), Problem: errcode.From(err)})
	}}
}

func runEmbedded(ctx context.Context, s embeddedSettings, ready func()) error {
	data := string(s.Data)
	socket, err := local.ListenEmbedded(data)
	if errors.Is(err, local.ErrBusy) {
		return err
	} else if err != nil {
		return dataFolderProblem(err)
	}
	defer func() { _ = socket.Close() }() // the lock ends with the process anyway
	socket.Origins = s.Origins
	n, err := node.Open(node.Config{
		Data: data, Hub: s.Hub, Namespaces: s.Namespaces, Log: slog.New(slog.DiscardHandler),
		Quota: s.Quota, KeepFree: s.KeepFree.On(data), OriginRate: s.OriginRate,
	})
	if err != nil {
		return err
	}
	go watchdog(n, watchPeriod, data)
	ready()
	return runNode(ctx, controlled{Node: n}, socket)
}
