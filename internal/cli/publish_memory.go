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
	"github.com/kettle-swarm/kettle/internal/source"
)

// newPublishMemoryCommand returns the command behind the Python package's kettle.publish_tensors. It publishes a folder whose files are
// memfds of its parent, which writes to none of them until the command has succeeded. It outlasts the signals that the parent handles,
// and ends with the parent: a dead trainer's step must not become the latest after those of its next run.
func newPublishMemoryCommand() *cobra.Command {
	var opts releaseOptions
	cmd := &cobra.Command{Use: "publish-memory NAMESPACE/NAME@TAG [FD=PATH]...", Hidden: true, Args: cobra.MinimumNArgs(1)}
	opts.addFlags(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		defer endWithInput(cmd)()
		return runPublish(cmd, opts, args[0], memoryFiles(args[1:]).open)
	}
	return cmd
}

// memoryFiles has an inherited descriptor and a path for each file, as FD=PATH.
type memoryFiles []string

func (m memoryFiles) open(context.Context, source.Part) (offer, error) {
	o := offer{folder: true, confirm: func(context.Context, *releaseReport) error { return nil }, close: func() {}}
	for _, argument := range m {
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
	return o, nil
}
