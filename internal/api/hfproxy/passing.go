package hfproxy

import (
	"errors"
	"hash"
	"io"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
)

// holderPause is the wait before the holders of a file are tried again.
const holderPause = time.Second

// outwaitHolders is fromHolders for a file that has no room here. A response that has begun cannot say that its holder is away,
// so it waits for as long as its reserve lasts.
func (t *transfer) outwaitHolders(deadline <-chan time.Time) error {
	for {
		err := t.fromHolders(deadline, true)
		if !errors.Is(err, ranges.ErrHolderAway) || !t.begun || t.reserve.Len() == 0 || t.cut.Load() {
			return err
		}
		select {
		case <-time.After(holderPause):
			t.beat()
		case <-t.r.Context().Done():
			return err
		}
	}
}

// passOn sends the rest of the response from a file's holders. If that is all of the file, its end waits for the check of its digest.
func (t *transfer) passOn(file *files.File) error {
	if err := t.keepTo(file); err != nil {
		return err
	}
	start := t.span.start + t.sent
	body, checked := io.Writer(reserving{t}), t.span.end-t.span.start == t.span.size && !t.digest.IsZero()
	if checked {
		// What the store has sent is read again. It has the same piece hashes, and so the same bytes.
		if _, err := file.CopyWaiting(t.r.Context(), &t.passed, t.passed.length, start, t.awaitPart); err != nil {
			return err
		}
		body = io.MultiWriter(body, &t.passed)
	}
	sent, err := file.CopyWaiting(t.r.Context(), body, start, t.span.end, t.awaitPart)
	if t.sent += sent; err != nil {
		return err
	}
	if checked && manifest.Hash(t.passed.sum.Sum(nil)) != t.digest {
		return t.errFalseHolder()
	}
	_, err = t.Write(nil)
	return err
}

// keepTo notes that bytes will be sent from a handle. It fails if some have been sent by other piece hashes.
func (t *transfer) keepTo(file *files.File) error {
	if t.sent > 0 && !t.root.IsZero() && t.root != file.Root() {
		return t.errFalseHolder()
	}
	t.root = file.Root()
	return nil
}

// prefixSum is the hash of a file's first bytes.
type prefixSum struct {
	sum    hash.Hash
	length int64
}

func (s *prefixSum) Write(p []byte) (int, error) {
	s.length += int64(len(p))
	return s.sum.Write(p)
}

func (t *transfer) errFalseHolder() error {
	return errcode.New(errcode.Corrupt, "%s is not what its holder said; look for a faulty node", t.entry.Path)
}

// reserving keeps the end of each write as the response's reserve. The origin bound may make the site wait for a holder
// for longer than a client waits for a byte.
type reserving struct{ to *transfer }

func (w reserving) Write(p []byte) (int, error) {
	now := max(len(p)-earlyReserve, 0)
	if now > 0 {
		if _, err := w.to.Write(p[:now]); err != nil {
			return 0, err
		}
	}
	w.to.reserve.Write(p[now:])
	return len(p), nil
}
