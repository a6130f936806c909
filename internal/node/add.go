package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Addition is a local file that a user gives to the node with `kettle add` or `kettle publish`.
type Addition struct {
	// Path is the file's place in its release.
	Path string
	// File is open throughout. If it is nil, Open opens the file for each use, so that many need few descriptors.
	File *os.File
	Open func() (*os.File, error)
	// URL, if set, is the bare server that the file came from.
	URL string
	// Private keeps the addition from being pulled by its identifier.
	Private bool
}

// use calls read with the addition, whose File is open meanwhile.
func (f Addition) use(read func(open Addition) error) (err error) {
	if f.File == nil {
		if f.File, err = f.Open(); err != nil {
			return err
		}
		defer func() { _ = f.File.Close() }()
	}
	return read(f)
}

// Add stores a file, or the files of a folder, keeps them until `kettle rm`, and offers them to the swarm. It returns the
// identifier. The caller's Confirm is called once the files are stored, and nothing is kept if that fails.
func (n *Node) Add(ctx context.Context, files []Addition, folder bool, by inventory.Caller) (manifest.Hash, error) {
	had := map[manifest.Hash]bool{} // by root
	for _, r := range n.openFiles.store.SealedFiles(0) {
		had[r.Root] = true
	}
	in, err := n.importFiles(ctx, files, folder, !by.Operator)
	defer in.Release()
	for _, e := range in.listing.Files {
		if had[e.Root] = had[e.Root] && !n.listings.CameByAdd(e.Key); !had[e.Root] {
			n.listings.NoteAdded(e.Key)
		}
	}
	if err == nil && by.Confirm != nil {
		err = by.Confirm()
	}
	if err != nil {
		return manifest.Hash{}, err
	}
	var offer func() error
	if !slices.ContainsFunc(files, func(f Addition) bool { return f.Private }) {
		offer = func() error { return n.listings.SaveAdded(in.listing, in.ids, had) }
	}
	if err := n.collector.KeepAddition(ctx, in.listing, by, offer); err != nil {
		return manifest.Hash{}, err
	}
	return in.id, nil
}

func sha256Of(ctx context.Context, r io.Reader) (sum manifest.Hash, err error) {
	h := sha256.New()
	for err == nil && ctx.Err() == nil {
		_, err = io.CopyN(h, r, 16<<20)
	}
	if !errors.Is(err, io.EOF) {
		return sum, cmp.Or(ctx.Err(), vfs.Problem(err))
	}
	return manifest.Hash(h.Sum(nil)), nil
}

// keysAt returns the keys that an addition must match to be the file at its URL, if it has one. An ETag says nothing about
// content, and the server may have replaced the file since it was downloaded. So without a digest or a checksum, the
// server's file is read and hashed.
func (n *Node) keysAt(ctx context.Context, f Addition) ([]source.Key, error) {
	if f.URL == "" {
		return nil, nil
	}
	address, err := source.ParseAddress(f.URL)
	if err != nil {
		return nil, err
	} else if address.Origin() != source.HTTPOrigin {
		return nil, errcode.New(errcode.Invalid, "--url must be an HTTP or HTTPS URL")
	}
	listing, err := n.origin.Lookup(ctx, address.Stating(address.SHA256), address.Presigned, nil)
	if err != nil {
		return nil, err
	}
	key := listing.Files[0].Key
	keys := []source.Key{n.listings.OwnKey(address.URL, key)}
	if info, err := f.File.Stat(); key.Kind != source.URL || err == nil && info.Size() != key.Size {
		return keys, nil
	}
	sum, err := sha256Of(ctx, io.NewSectionReader(f.File, 0, key.Size))
	if err == nil {
		sum, err = n.listings.HashForSite(ctx, keys[0], sum, func() (manifest.Hash, error) {
			return n.hashOrigin(ctx, listing.Locate(listing.Files[0]), address.Presigned)
		})
	}
	return append(keys, source.Key{Kind: source.SHA256, Digest: sum, Size: key.Size}), err
}

// hashOrigin returns the SHA-256 of a file at its origin. After a passing failure it goes on where it was, if the server allows.
func (n *Node) hashOrigin(ctx context.Context, loc source.Location, token string) (manifest.Hash, error) {
	const maxFruitless, maxRestarts = 10, 3
	hash := sha256.New()
	for got, fruitless, restarts := int64(0), 0, 0; ; {
		read, err := n.copyOrigin(ctx, hash, loc, token, got)
		if err == nil {
			return manifest.Hash(hash.Sum(nil)), nil
		}
		if got, fruitless = got+read, fruitless+1; read > 0 {
			fruitless = 0
		}
		why := errcode.From(err)
		if why.Kind == errcode.Unranged && got > 0 && restarts < maxRestarts {
			hash.Reset()
			got, restarts = 0, restarts+1
			continue
		}
		if !why.Passing() || fruitless == maxFruitless || got == loc.Key.Size {
			return manifest.Hash{}, err
		}
		if err := loop.Sleep(ctx, max(time.Duration(fruitless)*time.Second, why.RetryAfter)); err != nil {
			return manifest.Hash{}, err
		}
	}
}

// copyOrigin reads a file from an offset to its end, no faster than the site may.
func (n *Node) copyOrigin(ctx context.Context, to io.Writer, loc source.Location, token string, offset int64) (got int64, _ error) {
	const step = 256 << 10
	size := loc.Key.Size - offset
	body, err := n.origin.Open(ctx, loc, token, offset, size)
	if err != nil {
		return 0, err
	}
	body = httpclient.Steady(body)
	defer func() { _ = body.Close() }()
	for began := time.Now(); got < size && err == nil; {
		var read int64
		if read, err = io.Copy(to, io.LimitReader(body, min(step, size-got))); read == 0 && err == nil {
			err = io.ErrUnexpectedEOF
		}
		n.loop.Post(func() { n.counters.received.Origin += read })
		if got += read; err == nil && n.cfg.OriginRate > 0 {
			err = loop.Sleep(ctx, time.Duration(float64(got)/float64(n.cfg.OriginRate)*float64(time.Second))-time.Since(began))
		}
	}
	return got, err
}
