package client

import (
	"context"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
)

// python is the system's interpreter, for which distributions package libtorrent.
const python = "/usr/bin/python3"

//go:embed libtorrent_driver.py
var driverSource []byte

// Libtorrent runs libtorrent at its best for this work: every torrent exists
// before the clock starts, every node knows every other, and only the first node
// of a site to ask uses the hub as a webseed.
type Libtorrent struct{ driver, torrents string }

// Prepare makes a torrent of each file.
func (l *Libtorrent) Prepare(ctx context.Context, dir string, files []File) error {
	if _, err := output(exec.CommandContext(ctx, python, "-c", "import libtorrent")); err != nil {
		return fmt.Errorf("the libtorrent client needs the python3-libtorrent package: %w", err)
	}
	l.driver, l.torrents = filepath.Join(dir, "libtorrent_driver.py"), dir
	if err := os.WriteFile(l.driver, driverSource, 0o644); err != nil {
		return err
	}
	for _, f := range files {
		if err := l.makeTorrent(ctx, f); err != nil {
			return fmt.Errorf("make a torrent of %s: %w", f.Path, err)
		}
	}
	return nil
}

func (l *Libtorrent) makeTorrent(ctx context.Context, f File) error {
	content, err := os.Create(filepath.Join(l.torrents, filepath.Base(f.Path)))
	if err != nil {
		return err
	}
	if _, err = io.Copy(content, f.Content); err == nil {
		_, err = output(exec.CommandContext(ctx, python, l.driver, "create", content.Name(), l.torrent(f)))
	}
	return errors.Join(err, content.Close(), os.Remove(content.Name()))
}

func (l *Libtorrent) torrent(f File) string { return filepath.Join(l.torrents, f.SHA256+".torrent") }

// FollowsLinks implements [Client].
func (*Libtorrent) FollowsLinks() bool { return false }

// Serve implements [Client].
func (l *Libtorrent) Serve(n Node) []string {
	return append([]string{python, l.driver, "serve", n.Data, n.Listen.String()}, n.Peers...)
}

// Status implements [Client].
func (l *Libtorrent) Status(n Node) []string { return l.call(n, nil) }

// Add implements [Client]. The daemon finds the files in place, and checks them.
func (l *Libtorrent) Add(n Node, r Request) []string {
	r.First = false
	return l.Pull(n, r)
}

// Pull implements [Client].
func (l *Libtorrent) Pull(n Node, r Request) []string {
	var wants []want
	for _, f := range r.Files {
		w := want{Torrent: l.torrent(f), Folder: filepath.Dir(filepath.Join(r.To, f.Path))}
		if r.First {
			// The folder, not the file: libtorrent pads a file to whole pieces, and
			// then appends its name as for a torrent of several files.
			w.Webseed, _ = path.Split(f.URL)
		}
		wants = append(wants, w)
	}
	return l.call(n, wants)
}

// A want is one torrent for the driver to complete.
type want struct {
	Torrent string `json:"torrent"`
	Folder  string `json:"folder"`
	Webseed string `json:"webseed"`
}

// call asks the daemon to answer once it has all that is wanted. The isolated,
// site-less interpreter starts in a few milliseconds.
func (l *Libtorrent) call(n Node, wants []want) []string {
	request, _ := json.Marshal(wants) // strings always encode
	return []string{python, "-IS", l.driver, "call", n.Data, string(request)}
}
