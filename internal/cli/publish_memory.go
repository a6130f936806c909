package cli

import (
	"context"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/safetensors"
	"github.com/kettle-swarm/kettle/internal/source"
)

// The package is installed apart from the command. So it passes these as variables, which a command of another release ignores.
const (
	// layoutVariable is [source.Shards.Layout], and attemptVariable [source.Shards.Attempt].
	layoutVariable  = "KETTLE_STEP_LAYOUT"
	attemptVariable = "KETTLE_STEP_ATTEMPT"
)

// ownShardPrefix begins the paths of the shards in which a rank has its own tensors.
const ownShardPrefix = "model-part"

// newPublishMemoryCommand returns the command behind the Python package's kettle.publish_tensors. It publishes a folder whose files are
// memfds of its parent, which writes to none of them until the command has succeeded.
func newPublishMemoryCommand() *cobra.Command {
	var opts releaseOptions
	var failed, next string
	cmd := &cobra.Command{Use: "publish-memory NAMESPACE/NAME@TAG [FD=PATH]...", Hidden: true, Args: cobra.MinimumNArgs(1)}
	opts.addFlags(cmd)
	cmd.Flags().StringVar(&failed, "failed", "", "publish nothing, and tell the other parts that this one has failed for `REASON`")
	cmd.Flags().StringVar(&next, "next", "", "publish nothing, and until this is ended have the part fail if other ranks skip it for `TAG`")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		step := memoryStep{files: args[1:], layout: os.Getenv(layoutVariable), failed: failed, next: next}
		return runPublish(cmd, opts, args[0], step.open)
	}
	return cmd
}

// memoryStep is one rank's share of a step.
type memoryStep struct {
	// files has an inherited descriptor and a path for each, as FD=PATH.
	files                []string
	layout, failed, next string
}

func (m memoryStep) open(ctx context.Context, part source.Part) (o offer, err error) {
	o = offer{folder: true, confirm: func(context.Context, *releaseReport) error { return nil }, close: func() {}}
	if m.failed != "" {
		o.shards = source.FailedPart(m.failed)
		return o, nil
	}
	if o.shards.Next = m.next; m.next != "" {
		return o, nil
	}
	for _, argument := range m.files {
		number, path, _ := strings.Cut(argument, "=")
		fd, err := strconv.ParseUint(number, 10, 31)
		if err == nil {
			err = manifest.CheckPath(path)
		}
		if err != nil {
			return o, errcode.New(errcode.Invalid, "%w", err)
		}
		o.files = append(o.files, local.Addition{Path: path, File: os.NewFile(uintptr(fd), path), Frozen: true})
	}
	slices.SortFunc(o.files, func(a, b local.Addition) int { return manifest.ComparePaths(a.Path, b.Path) })
	if o.shards, err = checkCheckpoint(ctx, o.files, true, source.Filter{}, part); err != nil || part.Count == 0 {
		return o, err
	}
	o.shards.Layout = m.layout
	o.shards.Tensors, err = ownTensors(o.files)
	return o, err
}

// ownTensors returns the names of the tensors that a rank alone must have.
func ownTensors(files []local.Addition) (all []string, _ error) {
	for _, f := range files {
		if !strings.HasPrefix(f.Path, ownShardPrefix) || !strings.HasSuffix(f.Path, ".safetensors") {
			continue
		}
		if err := withContent(f, func(file *os.File, size int64) error {
			names, err := safetensors.Names(file, size)
			all = append(all, names...)
			return err
		}); err != nil {
			return nil, errcode.New(errcode.Invalid, "%s: %w", f.Path, err)
		}
	}
	return all, nil
}
