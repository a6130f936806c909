package cli

import (
	"context"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func newAliasCommand() *cobra.Command {
	var opts publishOptions
	var remove bool
	cmd := &cobra.Command{
		Use:   "alias NAMESPACE/NAME[@ALIAS TAG]",
		Short: "Make or move a second name for a tag, such as best or prod",
		Long: `Make ALIAS stand for a published tag in the whole fleet, or move it to that tag.
Every command then takes NAMESPACE/NAME@ALIAS, and "kettle watch" follows it.

An alias is no new step. It does not change which tag is the latest, and those
who watch the bare name are not told of it. "kettle publish --keep" spares a tag
while an alias names it.

With only NAMESPACE/NAME, print each alias and its tag. Any user may do that. Only
root, the daemon's own user and the users in "kettle serve --publisher" may change one.
` + exitHelp,
		Example: `  kettle alias team/policy@best step-900
  kettle alias team/policy
  kettle alias --remove team/policy@best`,
		Args: cobra.RangeArgs(1, 2),
		RunE: func(cmd *cobra.Command, args []string) error {
			switch {
			case len(args) == 1 && !remove && source.CheckPublishedName(args[0]) == nil:
				return listAliases(cmd, opts, args[0])
			case len(args) == 1 && remove:
				return runAlias(cmd, opts, args[0], "")
			case len(args) == 2 && !remove && args[1] != "":
				return runAlias(cmd, opts, args[0], args[1])
			}
			return errcode.New(errcode.Invalid, "give NAMESPACE/NAME@ALIAS and either a TAG or --remove, or only NAMESPACE/NAME to list its aliases")
		},
	}
	// Chooses the command's other action, so there is no gain to measure. Aliases are in journal/aliases.md.
	cmd.Flags().BoolVar(&remove, "remove", false, "remove the alias, and leave its tag")
	opts.addFlags(cmd)
	return cmd
}

// runAlias removes the alias if the tag is empty.
func runAlias(cmd *cobra.Command, opts publishOptions, name, tag string) error {
	alias, err := source.ParseAlias(name, tag)
	if err != nil {
		return err
	}
	defer endWithProgram(cmd)()
	var planned bool
	outcome, err := callDaemon(cmd, opts.timeout, func(ctx context.Context, node local.Client, waiting func(string)) (local.Publication, error) {
		outcome, err := node.Alias(ctx, alias, tag, waiting)
		planned = node.Plan.Move != 0
		return outcome, err
	})
	switch {
	case err != nil && planned && !slices.Contains([]int{exitInvalid, exitNotFound, exitCorrupt}, exitCode(err)): // Those are refusals.
		return fmt.Errorf("%w; %s may move all the same, and `kettle alias %s` says what it names", err, alias, alias.Repo)
	case err != nil:
		return err
	case tag == "":
		cmd.PrintErrf("Removed the alias %s.\n", alias)
	default:
		cmd.PrintErrf("%s is now an alias of %s.\n", alias, tag)
	}
	return opts.report(cmd, releaseReport{Publication: outcome})
}

func listAliases(cmd *cobra.Command, opts publishOptions, name string) error {
	return opts.list(cmd, name, "aliases", func(found local.Publication) (lines []string) {
		for _, a := range found.Aliases {
			lines = append(lines, fmt.Sprint(a.Alias, "\t", a.Meaning()))
		}
		return lines
	})
}

// noteOrphans names the aliases of a tag that has been unpublished.
func noteOrphans(cmd *cobra.Command, ended source.Target, outcome local.Publication) {
	for _, a := range outcome.Aliases {
		if slices.Contains(a.Tags, ended.Revision) {
			cmd.PrintErrf("Its alias %s@%s cannot be pulled until `kettle alias` moves it.\n", ended.Repo, a.Alias)
		}
	}
}
