package local

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// MaxAdditions bounds the files of one addition, as those of a hub's repository are bounded.
const MaxAdditions = source.MaxFiles

// Recorder is a Node that keeps notes on what its callers have pulled.
type Recorder interface {
	// NoteDelivery records that a user's copies of some files may share the node's blocks.
	NoteDelivery(uid int, folder string, files []source.Entry)
	// ReserveDelivery makes room for some files until ctx ends. Placed are those that go to the node's own disk, and
	// copies those of them that will not be links.
	ReserveDelivery(ctx context.Context, files, placed, copies []source.Entry) error
	// Root returns the root of a file that is stored and sealed, or zero.
	Root(key source.Key) manifest.Hash
	// WillCopy reports whether a delivery of a file would get no hard link just now.
	WillCopy(key source.Key) bool
	// NoteRelease records that some files of a listing were pulled together, although not all were fetched.
	NoteRelease(ctx context.Context, target source.Target, l source.Listing, files []source.Entry, token string)
}

// Resumer is a Node that can go on with a pull of a URL that it has listed before.
type Resumer interface {
	// Begun returns the listing that gave a URL's file a key, if the pull should keep to it.
	Begun(target source.Target, key source.Key) (source.Listing, bool)
}

func (x *exchange) resolve(ctx context.Context, target source.Target, token string, begun source.Key,
) (_ source.Listing, remembered bool, _ error) {
	if node, ok := x.node.(Resumer); ok && begun.Valid() {
		if listing, known := node.Begun(target, begun); known {
			return listing, false, nil
		}
	}
	return x.node.Resolve(ctx, target, token, func(reason string) {
		if reason != "" {
			x.tell(reply{Waiting: reason})
		}
	})
}

// ownTarget parses a caller's target again, which leaves only those that a command line can express.
func (x *exchange) ownTarget(asked source.Target) (source.Target, error) {
	target, err := source.ParseTarget(asked.String())
	if err != nil {
		return target, err
	}
	target = target.Stating(source.StatedDigest(asked.URL))
	target.Confined = target.Origin() != source.HubOrigin && (asked.Confined || !x.fromOperator()) // An operator may be asking for someone else.
	target.Glance = target.Origin() == source.HTTPOrigin && asked.Glance
	return target, nil
}

func (x *exchange) pull(ctx context.Context, asked resolveRequest) error {
	token := asked.Token
	target, err := x.ownTarget(asked.Target)
	if err != nil {
		return err
	}
	listing, remembered, checkChoice, err := x.resolveOrOwn(ctx, target, token, asked.Begun)
	if err != nil && asked.Reopens {
		listing, err = x.reopen(ctx, target, err)
		checkChoice = func([]source.Entry) error { return nil }
	}
	if err != nil {
		return err
	}
	var release func()
	if listing.Files, release, err = x.account.kept.keep(listing); err != nil {
		return err
	}
	defer release()
	x.tellListing(ctx, &Resolved{x.withRoots(listing), remembered, x.maySpare(listing)}, asked.FilesApart)
	r, step, err := x.nextChoice(ctx, listing)
	if step != nil {
		defer step.Close()
	}
	defer closeIfAny(r.file)
	if err != nil {
		return err
	}
	want, wantErr := chosen(r.Want, listing)
	have, haveErr := chosen(r.Have, listing)
	if wantErr != nil || haveErr != nil || target.Glance || len(want) == 0 && (len(have) == 0 || r.Hold != nil) {
		return errUnexpected
	}
	fetch := x.fetcher(ctx, target, listing, want, token, r.Bundles)
	recorder, records := x.node.(Recorder)
	placed, err := chosen(r.Copies, listing)
	all := want
	if len(have) > 0 {
		all = slices.Concat(have, want)
	}
	if err := errors.Join(err, checkChoice(all)); err != nil {
		return err
	}
	if r.Stream != nil {
		return x.stream(ctx, files.Request{Target: target, Listing: listing, Token: token, Resumed: r.Stream.Resumed, Step: step}, want, r.file)
	}
	makeRoom := func(copies []source.Entry) error {
		if !records {
			return nil
		}
		return recorder.ReserveDelivery(ctx, want, placed, copies)
	}
	if r.Hold != nil {
		return x.hold(ctx, listing, want, *r.Hold, makeRoom, fetch)
	}
	noteRelease := func() {
		if records && len(have) > 0 {
			recorder.NoteRelease(ctx, target, listing, all, token)
		}
	}
	if len(want) == 0 {
		noteRelease()
		return nil
	}
	if uid, err := x.user(); err == nil && records && r.Folder != "" && len(r.Folder) <= unix.PathMax {
		recorder.NoteDelivery(uid, r.Folder, all)
	}
	var links *handoff
	if !r.NoLinks {
		links = newHandoff(x.data, r.Folder)
		defer links.close()
	}
	if err := makeRoom(x.unlinked(placed, links)); err != nil {
		return err
	}
	send := func(s Sealed, path string) error { return x.sendSealed(ctx, s, path, links, listing.Private) }
	return x.sendAll(ctx, fetch, len(want), r.Receipts, noteRelease, send)
}

// sendAll sends each of so many files as it is sealed, and then waits until the caller leaves.
func (x *exchange) sendAll(ctx context.Context, fetch fetcher, files int, withReceipts bool, beforeLast func(),
	send func(s Sealed, path string) error,
) error {
	placing, stop := x.readReceipts(ctx)
	defer stop()
	var sent atomic.Int64
	count := func(more int) (number int64) {
		if number = sent.Add(int64(more)); number == int64(files) {
			beforeLast()
		}
		return number
	}
	err := fetch(func(s Sealed, path string) error {
		number := count(1)
		if !withReceipts {
			return send(s, path)
		}
		s.Ticket = number
		return placing.await(ctx, number, func() error { return send(s, path) })
	}, func(indexes []int, records []storage.Record, contents [][]byte) error {
		count(len(indexes))
		return x.sendBundle(newBundleReply(indexes, records), contents)
	})
	if err == nil { // Returning would remove the handoff.
		<-ctx.Done()
	}
	return err
}

// unlinked returns those of some files that will not be links.
func (x *exchange) unlinked(files []source.Entry, links *handoff) []source.Entry {
	recorder, records := x.node.(Recorder)
	return without(files, func(e source.Entry) bool {
		return records && links != nil && IsWeights(e) && (!recorder.WillCopy(e.Key) || links.carrier(e.Key) != "")
	})
}

// without returns those of some files that do not match. The result may be the list itself, which can be long.
func without(files []source.Entry, matches func(source.Entry) bool) []source.Entry {
	first := slices.IndexFunc(files, matches)
	if first < 0 {
		return files
	}
	return slices.Concat(files[:first], slices.DeleteFunc(slices.Clone(files[first+1:]), matches))
}

// withRoots adds to a listing the roots of the stored files whose keys do not fix their content. A copy that the caller has
// from before may have been a wrong one, which has since been removed and fetched again.
func (x *exchange) withRoots(l source.Listing) source.Listing {
	recorder, records := x.node.(Recorder)
	unfixed := func(e source.Entry) bool { return e.Key.Kind == source.URL && e.Root.IsZero() }
	if !records || !slices.ContainsFunc(l.Files, unfixed) {
		return l
	}
	l.Files = slices.Clone(l.Files)
	for i, e := range l.Files {
		if unfixed(e) {
			l.Files[i].Root = recorder.Root(e.Key)
		}
	}
	return l
}

// tellListing sends a listing, once the user's other callers have read enough of theirs.
func (x *exchange) tellListing(ctx context.Context, r *Resolved, filesApart bool) {
	if release, err := x.account.reserve(ctx, r.Listing.ReplyBytes()); err == nil {
		defer release()
		x.sendListing(r, filesApart)
	}
}

// chosen reads a caller's choice from the listing. The result may share the listing's files.
func chosen(indexes []int, listing source.Listing) (files []source.Entry, _ error) {
	for i, index := range indexes {
		if index < 0 || index >= len(listing.Files) || i > 0 && index <= indexes[i-1] {
			return nil, errUnexpected
		}
	}
	if len(indexes) == len(listing.Files) {
		return slices.Clip(listing.Files), nil
	}
	for _, index := range indexes {
		files = append(files, listing.Files[index])
	}
	return files, nil
}

func (x *exchange) sendSealed(ctx context.Context, s Sealed, path string, links *handoff, private bool) error {
	file, err := x.openSealed(path)
	if err != nil {
		return errcode.New(errcode.Disk, "the node cannot open its copy of %s: %w", s.Entry.Path, err)
	}
	defer closeIfAny(file)
	if links != nil && IsWeights(s.Entry) {
		x.offerLink(ctx, &s, file, links, private)
	}
	return x.send(reply{Sealed: &s}, file)
}

func (x *exchange) add(ctx context.Context, r addRequest) error {
	uid, err := x.user()
	if err != nil {
		return err
	}
	by := inventory.Caller{UID: uid, Operator: x.fromOperator(), Confirm: func() error {
		if err := x.confirmStored(ctx); err != nil {
			return err
		}
		return beginOnce(ctx) // It may have been added and removed already.
	}}
	return x.withAdditions(ctx, r, func(files []Addition) error {
		id, err := x.node.Add(ctx, files, r.Folder, by)
		if err != nil {
			return err
		}
		return x.send(reply{ID: id}, nil)
	})
}

// confirmStored asks the caller whether the files that have been stored are to be kept.
func (x *exchange) confirmStored(ctx context.Context) error {
	return x.confirm(ctx, reply{Stored: true})
}

// confirm sends a reply, and returns once the caller has answered that the node should go on.
func (x *exchange) confirm(ctx context.Context, r reply) error {
	x.tell(r)
	answer, err := x.next(ctx)
	closeIfAny(answer.file)
	if err == nil && !answer.Keep {
		err = errUnexpected
	}
	return err
}

// withAdditions receives the files that a request has announced, and calls use while they can be read.
func (x *exchange) withAdditions(ctx context.Context, r addRequest, use func([]Addition) error) error {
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
	for i := range r.Files {
		next, err := x.next(ctx)
		if err != nil {
			return err
		}
		if next.File == nil {
			closeIfAny(next.file)
			return errUnexpected
		}
		path := next.File.Path
		next.File.File = next.file
		next.File.Open = func() (*os.File, error) { return x.borrow(ctx, i, path) }
		files, paths = append(files, *next.File), append(paths, path)
		if next.File.URL != "" && !x.fromOperator() {
			// A URL has no digest to check the file against, so the whole fleet would have to trust this caller.
			return errcode.New(errcode.Denied, "only root and the daemon's own user may say what a URL holds; leave out --url")
		}
		if next.file != nil {
			if err := checkReadable(next.file, next.File.Path); err != nil {
				return err
			}
		}
	}
	if err := manifest.CheckPaths(paths); err != nil {
		return errcode.New(errcode.Invalid, "%w", err)
	}
	x.setUntouched(ctx, files)
	return use(files)
}

func checkReadable(file *os.File, path string) error {
	if ok, err := readable(file); err != nil {
		return errcode.New(errcode.Disk, "cannot look at %q: %w; check the health of its disk", path, err)
	} else if !ok {
		return errcode.New(errcode.Invalid, "%q is not a regular file that is open for reading", path)
	}
	return nil
}

// readable reports whether a descriptor proves that its sender may read the
// file. One opened with O_PATH or for writing does not, yet the node could link
// or reopen it with its own rights.
func readable(file *os.File) (bool, error) {
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err != nil || flags&pathOnly != 0 {
		return false, err
	}
	if mode := flags & unix.O_ACCMODE; mode != unix.O_RDONLY && mode != unix.O_RDWR {
		return false, nil
	}
	info, err := file.Stat()
	return err == nil && info.Mode().IsRegular(), err
}
