package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func newGiveUpCommand() *cobra.Command {
	var opts publishOptions
	cmd := &cobra.Command{
		Use:   "give-up",
		Short: "Let this site go on without the machines that do not answer",
		Long: `Declare dead every machine of this site that does not answer. A site that has lost
its majority waits, because the rest may be running behind a firewall. If they are
gone for good, run this once, on any machine that is left. It also ends the wait
for a paused machine that holds the only copy of a file, for missing seeds, and
for machines that have left and might know an identifier. It cannot overrule the
voters on published names: if those lack a quorum, see "kettle recover".

Do not run it on both sides of a network split: each side would fetch its own
copy of every release. A machine that returns is a member again. Only root and
the daemon's own user may run this.
` + exitHelp,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runGiveUp(cmd, opts) },
	}
	cmd.Flags().DurationVar(&opts.timeout, "timeout", 0, "stop waiting for the site after this long (default never)")
	config.AddClientFlags(cmd.Flags())
	return cmd
}

func runGiveUp(cmd *cobra.Command, opts publishOptions) error {
	var gone []wire.Addr
	_, err := callDaemon(cmd, opts.timeout, func(ctx context.Context, node local.Client, waiting func(string),
	) (none local.Publication, err error) {
		gone, err = node.GiveUp(ctx, waiting)
		return none, err
	})
	if err != nil {
		return err
	}
	for _, addr := range gone {
		fmt.Fprintf(cmd.ErrOrStderr(), "Gave up %s.\n", addr)
	}
	fmt.Fprintln(cmd.ErrOrStderr(), "Every machine that is left in the site answers.")
	return nil
}
