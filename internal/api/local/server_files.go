package local

import (
	"context"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// MaxAdditions bounds the descriptors that one caller can make the node hold.
const MaxAdditions = 1 << 15

func (x *exchange) pull(ctx context.Context, target source.Target, token string) error {
	// Parsing again leaves only the targets that a command line can express.
	digest := source.StatedDigest(target.URL)
	target, err := source.ParseTarget(target.String())
	if err != nil {
		return err
	}
	target = target.Stating(digest)
	target.Confined = target.Origin() != source.HubOrigin && !x.fromOperator()
	listing, remembered, err := x.node.Resolve(ctx, target, token, func(reason string) {
		if reason != "" {
			x.tell(reply{Waiting: reason})
		}
	})
	if err != nil {
		return err
	}
	x.tell(reply{Resolved: &Resolved{listing, remembered}})
	r, err := x.next(ctx)
	closeIfAny(r.file)
	if err != nil {
		return err
	}
	want, err := wanted(r.request, listing)
	if err != nil {
		return err
	}
	var links *handoff
	if !r.NoLinks {
		links = newHandoff(x.data)
		defer links.close()
	}
	var sent atomic.Int64
	update := func(f status.File) { x.tell(reply{Progress: &f}) }
	return x.node.Fetch(ctx, target, listing, want, token, update, func(s Sealed, path string) error {
		if err := x.sendSealed(s, path, links, listing.Private); err != nil {
			return err
		}
		// Returning would remove the handoff, so the last call lasts until the caller leaves.
		if sent.Add(1) == int64(len(want)) {
			<-ctx.Done()
		}
		return nil
	})
}

// wanted reads the caller's choice from the listing.
func wanted(r request, listing source.Listing) ([]source.Entry, error) {
	var want []source.Entry
	for i, index := range r.Want {
		if index < 0 || index >= len(listing.Files) || i > 0 && index <= r.Want[i-1] {
			return nil, errUnexpected
		}
		want = append(want, listing.Files[index])
	}
	if len(want) == 0 {
		return nil, errUnexpected
	}
	return want, nil
}

func (x *exchange) sendSealed(s Sealed, path string, links *handoff, private bool) error {
	file, err := os.Open(path)
	if err != nil {
		return errcode.New(errcode.Disk, "the node cannot open its copy of %s: %v", s.Entry.Path, err)
	}
	defer closeIfAny(file)
	if links != nil && IsWeights(s.Entry) {
		x.offerLink(&s, file, links, private)
	}
	return x.send(reply{Sealed: &s}, file)
}

func (x *exchange) add(ctx context.Context, r addRequest) error {
	if r.Files < 1 || r.Files > MaxAdditions || !r.Folder && r.Files > 1 {
		return errcode.New(errcode.Invalid, "cannot add %d files at once; the limit is %d", r.Files, MaxAdditions)
	}
	var files []Addition
	var paths []string
	defer func() {
		for _, f := range files {
			closeIfAny(f.File)
		}
	}()
	for range r.Files {
		next, err := x.next(ctx)
		if err != nil {
			return err
		}
		if next.file == nil {
			return errUnexpected
		}
		next.File.File = next.file
		files, paths = append(files, *next.File), append(paths, next.File.Path)
		if next.File.URL != "" && !x.fromOperator() {
			// A URL has no digest, so the whole fleet would take this caller's word.
			return errcode.New(errcode.Denied, "only root and the daemon's own user may say what a URL holds; leave out --url")
		}
		if !readable(next.file) {
			return errcode.New(errcode.Invalid, "%q is not a regular file that is open for reading", next.File.Path)
		}
	}
	if err := manifest.CheckPaths(paths); err != nil {
		return errcode.New(errcode.Invalid, "%v", err)
	}
	id, err := x.node.Add(ctx, files, r.Folder)
	if err != nil {
		return err
	}
	return x.send(reply{ID: id}, nil)
}

// readable reports whether a descriptor proves that its sender may read the
// file. One opened with O_PATH or for writing does not, yet the node could link
// or reopen it with its own rights.
func readable(file *os.File) bool {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err != nil || flags&pathOnly != 0 {
		return false
	}
	if mode := flags & unix.O_ACCMODE; mode != unix.O_RDONLY && mode != unix.O_RDWR {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular()
}
