package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
)

const defaultHold = 24 * time.Hour

func newPathCommand() *cobra.Command {
	var opts fetchOptions
	duration := config.Age(defaultHold)
	cmd := &cobra.Command{
		Use:   "path TARGET [FILE]...",
		Short: "Print a read-only folder that has a release, usually with no copy",
		Long: `Get a release, and print a read-only folder of the node's own that has its files.
Nothing is copied to your folders, whichever filesystem they are on.

The files are not evicted until --hold has passed, and then the folder goes. The
same command extends the hold, and prints the same folder while the target means
the same commit. "kettle unhold" ends it early. Only you can enter the folder of
a private or gated repository.

TARGET is as for "kettle pull".
` + exitHelp,
		Example: `  vllm serve "$(kettle path org/model)"
  kettle path org/model@v2 --include '*.safetensors' --include '*.json' --hold 7d`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			opts.request.Hold = &hold.Terms{For: time.Duration(duration)}
			opts.request.Filter.Paths = args[1:]
			ctx, cancel, err := limit(cmd.Context(), opts.timeout)
			if err != nil {
				return err
			}
			defer cancel()
			held, _, err := fetch(ctx, cmd, opts, args[0])
			if err == nil {
				_, err = fmt.Fprintln(cmd.OutOrStdout(), held.Folder)
			}
			return err
		},
	}
	opts.addFlags(cmd.Flags())
	cmd.Flags().Var(&duration, "hold", "keep the folder for this long, such as 90m or 7d")
	return cmd
}
