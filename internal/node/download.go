package node

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"slices"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpfile"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// roomStep is how far ahead room is made for a download whose size is not known.
const roomStep = 1 << 20

// briefDownload is how long a download may take for its start to be recent enough for all who ask during it.
const briefDownload = time.Second

// Download implements listings.Host. It stores a file whose key cannot be known until all of it has been read. Listed is the error of its
// lookup. Asked is the last time at which the URL is known to have led to the file.
func (h listingsHost) Download(ctx context.Context, target source.Target, token string, listed httpfile.UnversionedError,
) (record storage.Record, asked time.Time, err error) {
	record, asked, err = h.receive(ctx, target, token, listed)
	if why := errcode.From(err); why != nil && (why.Kind == errcode.NoSpace || why.Kind == errcode.Disk) {
		why.Local = true // It is no answer for the other machines that wait for this lookup.
		return record, asked, why
	}
	return record, asked, err
}

func (h listingsHost) receive(ctx context.Context, target source.Target, token string, listed httpfile.UnversionedError,
) (storage.Record, time.Time, error) {
	store, collector, size := h.store, h.collector, listed.Size
	need := storage.Footprint(size)
	if slices.ContainsFunc(store.SealedFiles(size), func(r storage.Record) bool { return r.Key.Size == size }) {
		need.Quota = 0 // Only its content can show whether it adds to the store.
	}
	room, err := collector.Reserve(ctx, storage.Need{Extra: need})
	if err != nil {
		return storage.Record{}, time.Time{}, err
	}
	defer room.Release()
	var more *storage.Reservation
	admit := func(key source.Key) (err error) {
		if key.Size > need.Quota && !store.Has(key) {
			more, err = collector.Reserve(ctx, storage.Need{Extra: evict.Room{Quota: key.Size - need.Quota}})
		}
		return err
	}
	asked := time.Now()
	body, err := h.origin.Files.Download(ctx, target, token, listed)
	if err != nil {
		return storage.Record{}, asked, err
	}
	defer func() { _ = body.Close() }()
	record, err := store.ImportStream(ctx, &watched{
		body: h.paceDownload(ctx, body), sum: sha256.New(), room: max(size, roomStep),
		grow:  func(size int64) error { return h.roomForMore(ctx, size) },
		admit: admit, reserved: room,
	})
	if more != nil {
		more.Release()
	}
	if ended := time.Now(); err == nil && source.Elapsed(asked, ended) > briefDownload && body.Current() {
		asked = ended // So those who have asked meanwhile share it.
	}
	return record, asked, err
}

// roomForMore makes room on the disk for the next step of a download that has reached some size, and may never end.
func (h listingsHost) roomForMore(ctx context.Context, size int64) error {
	store := h.store
	if quota := store.Quota(); quota > 0 && size > quota {
		return errcode.New(errcode.NoSpace, "the file is larger than the --quota of %s", humanize.IBytes(uint64(quota)))
	}
	return h.collector.WithRoomFor(ctx, roomStep, func() error { return store.Spare(roomStep) })
}

// watched is a body that ends cleanly only if admit takes the key of its content. Whenever its size
// passes room, grow has to allow a further step.
type watched struct {
	body  io.Reader
	sum   hash.Hash
	size  int64
	room  int64
	grow  func(size int64) error
	admit func(source.Key) error
	// reserved gets back the room on the disk that has been written to.
	reserved *storage.Reservation
}

func (w *watched) Read(p []byte) (int, error) {
	n, err := w.body.Read(p)
	_, _ = w.sum.Write(p[:n])
	w.reserved.Spend(evict.Room{Disk: int64(n)})
	if w.size += int64(n); errors.Is(err, io.EOF) {
		if refusal := w.admit(source.Key{Kind: source.SHA256, Digest: manifest.Hash(w.sum.Sum(nil)), Size: w.size}); refusal != nil {
			return n, refusal
		}
	} else if w.size > w.room {
		w.room = w.size + roomStep
		return n, cmp.Or(err, w.grow(w.size))
	}
	return n, err
}
