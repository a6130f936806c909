package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
)

func newInitCommand() *cobra.Command {
	var timeout time.Duration
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Found a new site, so that it can keep names and orders",
		Long: `Say that this site is new. Run it once for each site, on any machine, when most of
its daemons are running. Until then the site takes no standing order, binds no
tag, and denies no tag or identifier, because machines with empty disks cannot
tell a new site from one whose other machines are out of reach. Pulls and
additions do not need it, nor does a site that had names or orders under an
earlier release.

On a site that has been founded, it changes nothing and exits 0. But do not run it
from a script at every start: machines that have lost their disks would found a
second site, which could bind a tag differently. Only root and the daemon's own
user may run this.
` + exitHelp,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runInit(cmd, timeout) },
	}
	cmd.Flags().DurationVar(&timeout, "timeout", time.Minute, "stop waiting for the site after this long, or 0 for never")
	config.AddClientFlags(cmd.Flags())
	return cmd
}

func runInit(cmd *cobra.Command, timeout time.Duration) error {
	founded, err := callDaemon(cmd, timeout, func(ctx context.Context, node local.Client, waiting func(string)) (bool, error) {
		return node.Init(ctx, waiting)
	})
	switch {
	case err != nil:
	case founded:
		cmd.PrintErrln("The site is founded.")
	default:
		cmd.PrintErrln("The site had been founded already.")
	}
	return err
}
