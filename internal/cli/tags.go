package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func newTagsCommand() *cobra.Command {
	var opts publishOptions
	cmd := &cobra.Command{
		Use:   "tags NAMESPACE/NAME",
		Short: "List the tags of a published name",
		Long: `Print the tags that a name has at present, one a line, with the latest last.
Any site that did not answer is named, since it may know of more.
` + exitHelp,
		Example: "  kettle tags team/policy",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return runTags(cmd, opts, args[0]) },
	}
	opts.addFlags(cmd)
	return cmd
}

func runTags(cmd *cobra.Command, opts publishOptions, name string) error {
	if err := source.CheckPublishedName(name); err != nil {
		return err
	}
	found, err := callDaemon(cmd, opts.timeout, func(ctx context.Context, node local.Client, waiting func(string)) (local.Publication, error) {
		return node.Tags(ctx, name, waiting)
	})
	switch {
	case err != nil:
		return err
	case opts.json:
		return json.NewEncoder(cmd.OutOrStdout()).Encode(found)
	case len(found.Unanswered) > 0:
		cmd.PrintErrf("%s did not answer, and may know of other tags.\n", progress.Printable(pull.NameSites(found.Unanswered)))
	case found.Caveat != "":
		cmd.PrintErrf("Note that %s.\n", progress.Printable(found.Caveat))
	}
	_, err = fmt.Fprintln(cmd.OutOrStdout(), strings.Join(tagsOf(found.Bindings), "\n"))
	return err
}

// tagsOf returns each tag of some bindings once.
func tagsOf(bindings []wire.Binding) (tags []string) {
	listed := map[string]bool{}
	for _, b := range bindings {
		if !listed[b.Tag] {
			listed[b.Tag] = true
			tags = append(tags, b.Tag)
		}
	}
	return tags
}
