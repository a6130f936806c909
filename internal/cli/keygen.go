package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/transport/auth"
)

func newKeygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "keygen",
		Short: "Print a new fleet key",
		Long: `Print a new fleet key. Give the same key to every node with --key-file.
Whoever has it can join the fleet and read what it holds.`,
		Example: "  (umask 077; kettle keygen > fleet.key)",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			_, err := fmt.Fprintln(cmd.OutOrStdout(), auth.NewKey().Text())
			return err
		},
	}
}
