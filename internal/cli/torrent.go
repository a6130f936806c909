package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/scan"
)

type torrentOptions struct {
	output   string
	webseeds []string
}

func newTorrentCommand() *cobra.Command {
	var opts torrentOptions
	cmd := &cobra.Command{
		Use:   "torrent PATH -o FILE",
		Short: "Write a BitTorrent v2 file for a file or folder",
		Long: `Write the manifest of a file or folder as a .torrent that any BitTorrent v2
client can use, and print its identifier. It needs no daemon.

A webseed is an HTTP server that has the data. Clients ask it for:
  a file     URL itself or, if URL ends in a slash, URL + the file's SHA-256
  a folder   URL + release/ + each path (just the name, for one top-level file)

Exit status is 1 if PATH has no identifier (see 'kettle hash') or no data.`,
		Example: `  kettle torrent ./my-model -o my-model.torrent
  kettle torrent model.bin -o model.torrent --webseed https://example.com/model.bin`,
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			return runTorrent(cmd.Context(), opts, args[0], cmd.OutOrStdout(), cmd.ErrOrStderr())
		},
	}
	cmd.Flags().StringVarP(&opts.output, "output", "o", "", "write the torrent to `FILE`")
	cmd.Flags().StringArrayVar(&opts.webseeds, "webseed", nil, "list `URL` as a source of the data; may be repeated")
	return cmd
}

func runTorrent(ctx context.Context, opts torrentOptions, path string, stdout, stderr io.Writer) error {
	// Hashing can take minutes, so mistakes in the options are found first.
	for _, webseed := range opts.webseeds {
		if u, err := url.Parse(webseed); err != nil || u.Host == "" || (u.Scheme != "http" && u.Scheme != "https") {
			return fmt.Errorf("webseed %q: it must be an http:// or https:// URL", webseed)
		}
	}
	if err := checkTorrentOutput(ctx, opts.output, path); err != nil {
		return err
	}
	m, err := scanWithProgress(ctx, path, stderr)
	if err != nil {
		return err
	}
	if !holdsData(m) {
		return fmt.Errorf("%q: a torrent needs at least one byte of data, or other clients refuse it", path)
	}
	if err := os.WriteFile(opts.output, m.Encode(expandWebseeds(m, opts.webseeds)...), 0o666); err != nil {
		return fmt.Errorf("cannot write the torrent: %w", err)
	}
	_, err = fmt.Fprintln(stdout, m.ID())
	return err
}

// checkTorrentOutput refuses an output that has no folder to go in, or that would
// destroy a file which the torrent describes.
func checkTorrentOutput(ctx context.Context, output, path string) error {
	if output == "" {
		return errors.New("say where to write the torrent with -o FILE")
	}
	existing, err := os.Stat(output)
	if err != nil {
		if folder, err := os.Stat(filepath.Dir(output)); err != nil || !folder.IsDir() {
			return fmt.Errorf("%q: its folder does not exist", output)
		}
		return nil
	}
	if existing.IsDir() {
		return fmt.Errorf("%q: the output must be a file, not a folder", output)
	}
	// If the walk fails, path is a file or has no manifest, which hashing will report.
	inputs, _ := scan.Walk(ctx, path)
	for _, input := range append(inputs, scan.Entry{Location: path}) {
		if info, err := os.Stat(input.Location); err == nil && os.SameFile(info, existing) {
			return fmt.Errorf("%q: the output may not replace a file that is being hashed", output)
		}
	}
	return nil
}

func holdsData(m manifest.Manifest) bool {
	if release, ok := m.(manifest.Release); ok {
		return slices.ContainsFunc(release.Files, func(f manifest.ReleaseFile) bool { return f.Size > 0 })
	}
	file, ok := m.(manifest.File)
	return ok && file.Size > 0
}

// expandWebseeds follows each URL that names a file with one that libtorrent can
// use. Unless the file ends on a piece boundary, libtorrent appends the
// torrent's name to every URL; after "x=" that does no harm.
func expandWebseeds(m manifest.Manifest, webseeds []string) []string {
	file, ok := m.(manifest.File)
	if !ok || file.Size%file.Layout().PieceLength == 0 {
		return webseeds
	}
	var all []string
	for _, webseed := range webseeds {
		switch {
		case strings.HasSuffix(webseed, "/"):
			all = append(all, webseed)
		case strings.Contains(webseed, "?"):
			all = append(all, webseed, webseed+"&x=")
		default:
			all = append(all, webseed, webseed+"?x=")
		}
	}
	return all
}
