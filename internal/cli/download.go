package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// This file has the flags and arguments that `kettle pull` shares with `hf download`.

// hubOptions are the flags of `hf download` for things that Kettle otherwise takes from the target and the environment.
type hubOptions struct {
	revision, repoType, token string
	quiet                     bool
}

func (o *hubOptions) addFlags(f *pflag.FlagSet) {
	f.StringVar(&o.revision, "revision", "", "the same as @`REV` after the repository's name")
	f.StringVar(&o.repoType, "repo-type", "", "the repository's `TYPE`: model (the default), dataset or space")
	f.StringVar(&o.token, "token", "", "the hub's `TOKEN`; prefer HF_TOKEN, since other users can see a command line")
	// Keeps logs short; off because a person wants to see why a pull waits. Nothing was measured, and it has no journal entry.
	f.BoolVarP(&o.quiet, "quiet", "q", false, "show no progress")
}

// addDownloadFlags adds the hub client's flags that only a pull has a use for.
func addDownloadFlags(f *pflag.FlagSet, opts *fetchOptions) {
	f.StringVar(&opts.request.To, "local-dir", "", "the same as --to `DIR`")
	f.Int("max-workers", 0, "ignored")
	_ = f.MarkHidden("max-workers") // it was just added
}

// parse reads a target, with --revision and --repo-type applied.
func (o hubOptions) parse(argument string) (source.Address, error) {
	given, err := source.ParseAddress(argument)
	if err != nil || o.revision == "" && o.repoType == "" {
		return given, err
	}
	if given.Origin() != source.HubOrigin || strings.Contains(argument, "://") {
		return given, errcode.New(errcode.Invalid, "--revision and --repo-type go only with a repository's name, ORG/NAME")
	}
	if o.revision != "" {
		if strings.Contains(argument, "@") && given.Revision != o.revision {
			return given, errcode.New(errcode.Invalid, "%s and --revision %s disagree; give one of them", argument, o.revision)
		}
		given.Revision = o.revision
	}
	kind, name := source.SplitRepo(given.Repo)
	switch wanted := o.repoType + "s"; {
	case o.repoType == "" || wanted == kind:
	case name != given.Repo:
		return given, errcode.New(errcode.Invalid, "%s and --repo-type %s disagree; give one of them", argument, o.repoType)
	default:
		given.Repo = wanted + "/" + name
		if kind, _ := source.SplitRepo(given.Repo); kind != wanted {
			return given, errcode.New(errcode.Invalid, "--repo-type is model, dataset or space, not %q", o.repoType)
		}
	}
	return source.ParseAddress(given.Target.String())
}

// runPreview is a pull with --dry-run.
func runPreview(ctx context.Context, cmd *cobra.Command, opts fetchOptions, argument string) error {
	var preview pull.Preview
	display := opts.newDisplay(cmd)
	err := withPull(ctx, cmd, opts, argument, display, func(p *pull.Pull, node local.Client) (err error) {
		preview, err = p.Preview(ctx, node)
		return err
	})
	if lacking := display.Close(); err != nil {
		return explainEnd(ctx, err, opts.timeout, lacking)
	}
	if opts.json {
		return json.NewEncoder(cmd.OutOrStdout()).Encode(struct {
			Event string `json:"event"`
			pull.Preview
		}{"preview", preview})
	}
	_, err = io.WriteString(cmd.OutOrStdout(), progress.Printable(describePreview(preview)))
	return err
}

func describePreview(preview pull.Preview) string {
	var b strings.Builder
	var files int
	var bytes int64
	total := progress.Size(0)
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "FILE\tSIZE\tSTATE")
	for _, f := range preview.Files {
		state := "present"
		if !f.Present {
			state = "to pull"
			files++
			bytes += f.Size
		}
		size := progress.Size(f.Size)
		if total = progress.Size(bytes); f.Unsized {
			size, total = "unknown", "of unknown size"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\n", f.Path, size, state)
	}
	_ = table.Flush() // A Builder does not fail.
	fmt.Fprintf(&b, "\nWould pull %d of %s, %s, into %s\n",
		files, count(len(preview.Files), "file", "files"), total, preview.Folder)
	if preview.Remembered {
		b.WriteString("The origin gives no listing now, so this is from an earlier listing.\n")
	}
	return b.String()
}
