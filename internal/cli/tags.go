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
		Use:   "tags NAMESPACE[/NAME]",
		Short: "List the tags of a published name, or the names in a namespace",
		Long: `Print the tags that a name has at present, one a line, with the latest last.
For a namespace, print each name that has a tag.

Any site that did not answer is named, since it may know of more.
` + exitHelp,
		Example: "  kettle tags team/policy\n  kettle tags team",
		Args:    cobra.ExactArgs(1),
		RunE:    func(cmd *cobra.Command, args []string) error { return runTags(cmd, opts, args[0]) },
	}
	opts.addFlags(cmd)
	return cmd
}

func runTags(cmd *cobra.Command, opts publishOptions, name string) error {
	if source.CheckNamespace(name) == nil {
		return opts.list(cmd, name, "names", func(found local.Publication) (names []string) {
			for _, b := range found.Bindings {
				names = append(names, b.Name)
			}
			return names
		})
	}
	if err := source.CheckPublishedName(name); err != nil {
		return err
	}
	return opts.list(cmd, name, "tags", func(found local.Publication) []string { return tagsOf(found.Bindings) })
}

// list asks about a name or a namespace, and prints some lines of the answer. What says what those are.
func (o publishOptions) list(cmd *cobra.Command, name, what string, lines func(local.Publication) []string) error {
	found, err := callDaemon(cmd, o.timeout, func(ctx context.Context, node local.Client, waiting func(string)) (local.Publication, error) {
		return node.Tags(ctx, name, waiting)
	})
	switch {
	case err != nil:
		return err
	case len(found.Unanswered) > 0:
		cmd.PrintErrf("%s did not answer, and may know of other %s.\n", progress.Printable(pull.NameSites(found.Unanswered)), what)
	case found.Caveat != "":
		cmd.PrintErrf("Note that %s.\n", progress.Printable(found.Caveat))
	}
	if o.json {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(found)
	}
	if text := strings.Join(lines(found), "\n"); text != "" {
		_, err = fmt.Fprintln(cmd.OutOrStdout(), text)
	}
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
