// Package cli is the kettle command line. Each command has a file of its own
// with an options struct, a constructor and a run function.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kettle-swarm/kettle/internal/cli/build"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/errcode"
)

// Main runs the command line args and returns the process's exit code.
func Main(args []string, stdout, stderr io.Writer) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	// The first signal asks a command to finish. A second one ends the process.
	defer context.AfterFunc(ctx, stop)()

	root := newRootCommand()
	root.SetArgs(args)
	root.SetOut(stdout)
	root.SetErr(stderr)
	// Whatever fails before this hook is a mistake in the command line.
	parsed := false
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error {
		err := cmp.Or(cmd.ValidateRequiredFlags(), cmd.ValidateFlagGroups())
		if err == nil && !cmd.DisableFlagParsing {
			err = config.RefuseRepeats(cmd.Flags(), args)
		}
		parsed = err == nil
		return err
	}
	cmd, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitOK
	}
	if status, ok := errors.AsType[commandStatus](err); ok {
		return int(status)
	}
	complain(stderr, err)
	if !parsed {
		fmt.Fprintf(stderr, "See '%s --help'.\n", cmd.CommandPath())
		if cmd.Name() == "pull" && (slices.Contains(args, "--json") || slices.Contains(args, "--json=true")) {
			progress.WriteError(stdout, errcode.Invalid, err.Error(), exitInvalid) // The flags may not have been read.
		}
		return exitInvalid
	}
	return exitCode(err)
}

func complain(stderr io.Writer, err error) {
	fmt.Fprintf(stderr, "kettle: %s\n", progress.Printable(err.Error()))
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "kettle",
		Short: "A peer-to-peer network for model weights",
		Long: `Kettle gets model weights from a hub onto every machine that wants them, and
crosses each site's link to the hub about once.`,
		Example:       "  kettle pull openai-community/gpt2",
		Version:       build.Version(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroup(root, "Getting and sharing files:", newPullCommand(), newPathCommand(), newRunCommand(), newWatchCommand(),
		newAddCommand())
	addGroup(root, "Getting files onto many machines:", newPrefetchCommand(), newKeepCommand(), newUnkeepCommand())
	addGroup(root, "Publishing your own releases:", newPublishCommand(), newTagsCommand(), newAliasCommand(),
		newUnpublishCommand())
	addGroup(root, "Running a site:", newKeygenCommand(), newServeCommand(), newInitCommand(), newStatusCommand(),
		newNodesCommand(), newDoctorCommand(), newDrainCommand(), newGiveUpCommand(), newRecoverCommand())
	addGroup(root, "Managing stored files:", newManageCommands()...)
	addGroup(root, "Identifying files:", newHashCommand(), newTorrentCommand())
	for _, cmd := range root.Commands() {
		refuseEmpty(cmd.Flags(), "data", "revision", "repo-type", "to", "local-dir", "cache-dir", "output")
	}
	root.AddCommand(newVersionCommand(), newGuardCommand(), newProbeCommand(), newEmbeddedCommand(), newStreamCommand())
	root.AddCommand(newPublishMemoryCommand())
	return root
}

// addGroup adds commands that the help lists under one title.
func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, cmd := range commands {
		cmd.GroupID = title
	}
	root.AddCommand(commands...)
}

// clientSettings loads the settings of a command that calls a node.
func clientSettings(cmd *cobra.Command, given *pflag.FlagSet) (config.Settings, error) {
	return config.LoadForClient(given, func(mistakes error) {
		fmt.Fprintf(cmd.ErrOrStderr(), "kettle: warning: ignoring what the daemon would refuse: %s\n",
			progress.Printable(mistakes.Error()))
	})
}
