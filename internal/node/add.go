package node

import (
	"cmp"
	"context"
	"os"
	"slices"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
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
	// Size and Device are what the caller says of a file that is not open, for planning. They are checked when it is read.
	Size   int64
	Device uint64
	// Untouched, if set, reports whether the file has certainly not changed since it could first be read. It is called once all are stored.
	Untouched func() bool
	// URL, if set, is the bare server that the file came from.
	URL string
	// Private keeps the addition from being pulled by its identifier.
	Private bool
	// Repo, if set, is the repository that a private addition is from, and Token may read it.
	Repo  source.Target
	Token string

	// meant, if set, is given what URL means.
	meant func(source.Target, source.Listing)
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
	if err := n.collector.MayKeep(); err != nil {
		return manifest.Hash{}, err
	}
	var private *listings.PrivateAddition
	if i := slices.IndexFunc(files, func(f Addition) bool { return f.Private }); i >= 0 {
		var err error
		if private, err = n.listings.AddPrivately(ctx, files[i].Repo, files[i].Token); err != nil {
			return manifest.Hash{}, err
		}
		ctx = private.Importing(ctx)
	}
	var noteURL func() // Its pulls need that while its server is down.
	if len(files) == 1 && private == nil {
		files = slices.Clone(files)
		files[0].meant = func(target source.Target, l source.Listing) {
			noteURL = func() { n.listings.NoteRelease(ctx, target, l, l.Files, "") }
		}
	}
	in, err := n.importFiles(ctx, files, folder, importManner{byUser: !by.Operator, show: func(int64) {}})
	defer in.Release()
	if err == nil {
		err = in.checkOriginals(ctx)
	}
	if err == nil && by.Confirm != nil {
		err = by.Confirm()
	}
	if err != nil {
		return manifest.Hash{}, err
	}
	var offer func() error
	if private == nil {
		offer = func() error { return n.listings.OfferAddition(in.listing, in.ids) }
	} else if err := private.Close(in.listing.Files); err != nil {
		return manifest.Hash{}, err
	}
	if err := n.collector.KeepAddition(ctx, in.listing, in.id, by, offer); err != nil {
		return manifest.Hash{}, err
	}
	if noteURL != nil {
		noteURL()
		_ = n.listings.AwaitSaves() // The node is stopping.
	}
	return in.id, n.announceAddition(ctx)
}

// keysAt returns the keys that an addition must match to be the file at its URL, if it has one. An ETag says nothing about
// content, and the server may have replaced the file since it was downloaded. So without a digest or a checksum, the
// server's file is read and hashed, unless the site has the same bytes from it already.
//
// The context that it returns is the one in which to check those keys.
func (n *Node) keysAt(ctx context.Context, f Addition) (context.Context, []source.Key, error) {
	if f.URL == "" {
		return ctx, nil, nil
	}
	address, err := source.ParseAddress(f.URL)
	if err != nil {
		return ctx, nil, err
	} else if address.Origin() != source.HTTPOrigin {
		return ctx, nil, errcode.New(errcode.Invalid, "--url must be an HTTP or HTTPS URL")
	}
	listing, err := n.origin.Lookup(ctx, address.Stating(address.SHA256), address.Presigned, nil)
	if err != nil {
		return ctx, nil, err
	}
	key, location := listing.Files[0].Key, listing.Locate(listing.Files[0])
	keys := []source.Key{n.listings.OwnKey(address.URL, key)}
	if f.meant != nil && address.Presigned == "" && !listing.Private {
		own := listing
		own.Files = slices.Clone(listing.Files)
		own.Files[0].Key = keys[0]
		f.meant(address.Stating(address.SHA256), own)
	}
	if info, err := f.File.Stat(); key.Kind != source.URL || err == nil && info.Size() != key.Size {
		return storage.WithPartSizes(ctx, func(ctx context.Context) ([]int64, error) {
			sizes, err := n.origin.PartSizes(ctx, location, address.Presigned)
			if why := errcode.From(err); why != nil && !why.Passing() { // The store does not tell them.
				return nil, ctx.Err()
			}
			return sizes, err
		}), keys, nil
	}
	file, err := storage.Describe(ctx, f.File, key.Size)
	if err != nil {
		return ctx, nil, cmp.Or(ctx.Err(), vfs.Problem(err))
	}
	if !n.siteHas(ctx, listing, keys[0], file.Pieces) {
		err = n.listings.CompareWithOrigin(ctx, location, address.Presigned, file.Pieces)
	}
	return ctx, append(keys, source.Key{Kind: source.SHA256, Digest: file.SHA256, Size: key.Size}), err
}

// siteHas reports whether this machine or a peer has sealed a URL's file with the given piece hashes.
func (n *Node) siteHas(ctx context.Context, listing source.Listing, key source.Key, layer []manifest.Hash) bool {
	if record, _ := n.store.Record(key); record.Sealed {
		return record.Root == manifest.Root(key.Layout(), layer)
	}
	file, err := n.ranges.Open(ctx, listing, source.Entry{Key: key})
	return err == nil && slices.Equal(file.Layer(), layer)
}
