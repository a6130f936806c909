package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/scan"
)

type hashOptions struct {
	torrent bool
}

func newHashCommand() *cobra.Command {
	var opts hashOptions
	cmd := &cobra.Command{
		Use:   "hash PATH",
		Short: "Print the identifier of a file or folder",
		Long: `Print the identifier of a file or folder, and nothing else. It needs no daemon.

The identifier depends only on content and, in a folder, on paths. It is the
BitTorrent v2 infohash of what 'kettle torrent' writes. In a folder, .git and
.cache are skipped and links to files are followed.

Exit status is 1 if PATH has no identifier: it is an empty folder, holds an
unsafe name or a special file, or changed while it was being read.`,
		Example: `  kettle hash model.safetensors
  kettle hash ./my-model
  kettle hash --torrent my-model.torrent`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return runHash(cmd.Context(), opts, args[0], cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	// For checking a torrent from elsewhere; off because PATH is usually the content. Nothing was measured, and it has no journal
	// entry.
	cmd.Flags().BoolVar(&opts.torrent, "torrent", false, "check PATH as a .torrent file, and print the identifier it describes")
	return cmd
}

func runHash(ctx context.Context, opts hashOptions, path string, stdout, stderr io.Writer) (err error) {
	var m manifest.Manifest
	if opts.torrent {
		m, err = scan.Torrent(path)
	} else {
		m, err = scanWithProgress(ctx, path, stderr)
	}
	if err != nil {
		return err
	}
	_, err = fmt.Fprintln(stdout, m.ID())
	return err
}

// scanWithProgress hashes a path. On a terminal it shows a bar, which leaves
// nothing behind.
func scanWithProgress(ctx context.Context, path string, stderr io.Writer) (manifest.Manifest, error) {
	// The heap is mostly read buffers, which cost the collector nothing to mark.
	// Left to double between collections, it would waste as much again.
	defer debug.SetGCPercent(debug.SetGCPercent(25))

	file, ok := stderr.(*os.File)
	if !ok || !term.IsTerminal(int(file.Fd())) || os.Getenv("TERM") == "dumb" {
		return scan.Path(ctx, path, scan.Options{})
	}
	// An echoed ^C shifts the line. So the bar stays short enough not to wrap, and
	// its line is wiped from the margin.
	defer fmt.Fprint(file, "\r\x1b[K")
	bars := mpb.New(mpb.WithOutput(file), mpb.WithWidth(24), mpb.WithRefreshRate(100*time.Millisecond))
	defer bars.Wait()
	bar := bars.New(0,
		mpb.BarStyle().Lbound("").Filler("━").Tip("╸").Padding("·").Rbound(""),
		mpb.PrependDecorators(decor.Name("Hashing")),
		mpb.AppendDecorators(
			decor.Counters(decor.SizeB1024(0), "% .1f / % .1f", decor.WC{W: 21}),
			decor.AverageSpeed(decor.SizeB1024(0), "% .1f", decor.WC{W: 13}),
			decor.AverageETA(decor.ET_STYLE_GO, decor.WC{W: 8}),
		),
	)
	defer bar.Abort(true)

	// Telling the bar about every chunk would slow the one goroutine that sets the pace.
	var shown time.Time
	return scan.Path(ctx, path, scan.Options{Progress: func(done, total int64) {
		if time.Since(shown) > 20*time.Millisecond {
			shown = time.Now()
			bar.SetTotal(total, false)
			bar.SetCurrent(done)
		}
	}})
}
