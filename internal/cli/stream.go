package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/job"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxUnread is how many of a program's requests are taken in while it reads no replies. It is far more than the Python package sends.
const maxUnread = 1 << 12

// openedRelease is the first line that the stream command writes.
type openedRelease struct {
	Version string `json:"version"`
	Tag     string `json:"tag,omitempty"`
	// Sum is the same whenever the files are.
	Sum   manifest.Hash `json:"sum"`
	Files []openedFile  `json:"files"`
	// Alone is set if the target is the address of one file, which is then wanted without the other shards of its model.
	Alone bool `json:"alone,omitempty"`
}

type openedFile struct {
	Path string `json:"path"`
	Size int64  `json:"size"`
}

// streamInput is a line that the stream command reads.
type streamInput struct {
	local.StreamRequest
	// TimedOut asks the command to fail, and to say what it was waiting for. It has the program's timeout.
	TimedOut string `json:"timed_out"`
}

// newStreamCommand returns the command behind the Python package's kettle.open. It finds the node, the token and the commit as a pull
// does. Then it trades lines of JSON with its parent, while the node writes to their shared memory; see docs/reference/streams.md.
func newStreamCommand() *cobra.Command {
	var opts fetchOptions
	var memory uint
	var commit string
	cmd := &cobra.Command{Use: "stream TARGET", Hidden: true, Args: cobra.ExactArgs(1)}
	opts.addFlags(cmd.Flags())
	cmd.Flags().UintVar(&memory, "memory-fd", 0, "the descriptor of the memfd that is read into")
	cmd.Flags().StringVar(&commit, "commit", "", "what the target's revision is to mean")
	_ = cmd.MarkFlagRequired("memory-fd") // It fails only for an unknown flag.
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		stream := &pull.Stream{Memory: os.NewFile(uintptr(memory), "shared memory"), Commit: commit, Spared: job.Streams()}
		return runStream(cmd, opts, args[0], stream)
	}
	return cmd
}

func runStream(cmd *cobra.Command, opts fetchOptions, argument string, stream *pull.Stream) error {
	ctx, end := context.WithCancelCause(cmd.Context())
	defer end(nil)
	requests, output := make(chan local.StreamRequest, maxUnread), json.NewEncoder(cmd.OutOrStdout())
	go func() { end(readStreamInput(cmd.InOrStdin(), requests)) }()
	// A program that has left its loop reads no more, and waits for the command to end. So no write may outlast ctx.
	write := func(line any) error {
		written := make(chan error, 1)
		go func() { written <- output.Encode(line) }()
		select {
		case err := <-written:
			return err
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	stream.Requests, stream.Answer = requests, func(r local.StreamReply) error { return write(r) }
	stream.Opened = func(opened pull.Opened) error { return write(describeRelease(opened)) }
	display := opts.newDisplay(cmd)
	err := withPull(ctx, cmd, opts, argument, display, func(p *pull.Pull, node local.Client) error { return stream.Run(ctx, p, node) })
	reason := display.CloseWait()
	switch why := context.Cause(ctx); {
	case why == nil:
		return err
	case errors.Is(why, io.EOF):
		return nil
	case errcode.Is(why, errcode.Unavailable) && reason != "":
		return errcode.New(errcode.Unavailable, "%v: %s", why, reason)
	case cmd.Context().Err() != nil:
		return commandStatus(exitInterrupted) // That is how the program ends it, so there is nothing to say.
	default:
		return why
	}
}

// readStreamInput passes on the program's requests, and returns why there are no more.
func readStreamInput(input io.Reader, requests chan<- local.StreamRequest) error {
	for lines := json.NewDecoder(input); ; {
		var line streamInput
		switch err := lines.Decode(&line); {
		case errors.Is(err, io.EOF):
			return err
		case err != nil:
			return errcode.New(errcode.Invalid, "cannot read the stream's request: %w; are the Python package and the command the same version?", err)
		case line.TimedOut != "":
			return errcode.New(errcode.Unavailable, "timed out: nothing came for %s", line.TimedOut)
		}
		requests <- line.StreamRequest
	}
}

func describeRelease(opened pull.Opened) openedRelease {
	listing, entries := opened.Listing, opened.Files
	release := openedRelease{Version: listing.Commit, Sum: source.Listing{Files: entries}.Sum(), Alone: opened.Alone}
	if listing.Published != nil {
		release.Tag = listing.Published.Tag
	}
	if opened.ByCommit {
		release.Tag = cmp.Or(job.InheritedTags().Of(opened.Target, listing.Commit), release.Tag)
	}
	for _, e := range entries {
		release.Files = append(release.Files, openedFile{e.Path, e.Key.Size})
	}
	return release
}
