package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/cli/build"
)

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print this program's release and commit",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), "kettle version", build.Version())
			return err
		},
	}
}
