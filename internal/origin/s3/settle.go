package s3

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// An object is taken only once it has settled, as [httpclient.Watch] judges. Objects are asked about in rounds, so that all those
// that need another look share each pause.

// maxPauses is for how many seconds an object's date may keep moving before the object is refused.
const maxPauses = 3

// watched is an object that needs another look.
type watched struct {
	*httpclient.Watch
	last *http.Response
}

// describeAll passes the result for each of some paths to take, which may be called concurrently. An error from take ends it.
// List may be empty. Resized has the paths of the objects that have lately had another size.
func (b bucket) describeAll(ctx context.Context, prefix string, paths []string, list objectList, resized map[string]bool,
	take func(i int, o object, err error) error,
) error {
	waiting := make([]*watched, len(paths))
	for pauses := 0; ; pauses++ {
		heads, round := errgroup.WithContext(ctx)
		heads.SetLimit(parallelHeads)
		for i := 0; i < len(paths) && round.Err() == nil; i++ {
			if pauses > 0 && waiting[i] == nil {
				continue
			}
			heads.Go(func() error {
				key, w := prefix+paths[i], waiting[i]
				if waiting[i] = nil; w == nil {
					w = &watched{Watch: b.client.http.Watch(b.objectURL(key))}
					w.Suspect = resized[paths[i]]
				}
				if v := list.versions[paths[i]]; v.written != 0 && time.Since(list.ended) >= b.client.rest { // That spares most objects of a long list a second request.
					w.Had = httpclient.Version{Size: v.size, ETag: `"` + v.etag + `"`, Modified: time.Unix(0, v.written).UTC().Format(time.RFC3339)}
				}
				settled, err := b.look(round, key, paths[i], w, pauses)
				if err != nil {
					return take(i, object{}, err)
				} else if !settled {
					waiting[i] = w
					return nil
				}
				o, err := b.describe(round, key, paths[i], w.last)
				return take(i, o, err)
			})
		}
		if err := heads.Wait(); err != nil || !slices.ContainsFunc(waiting, func(w *watched) bool { return w != nil }) {
			return cmp.Or(err, ctx.Err())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(b.client.rest):
		}
	}
}

// replacesInOneStep reports whether the store is known never to show an object that is being written. Any but Amazon's may be a gateway to files.
func (b bucket) replacesInOneStep() bool { return b.Endpoint == "" }

// look is one round for one object. If the object has settled, w.last describes it.
func (b bucket) look(ctx context.Context, key, path string, w *watched, pauses int) (settled bool, err error) {
	before := w.last
	if w.last, err = b.head(ctx, key); err != nil || b.replacesInOneStep() {
		return err == nil, err
	}
	if listed, known := b.known[path]; known && !w.Suspect && listed.Key.Size == w.last.ContentLength &&
		listed.ETag == httpclient.StrongETag(w.last.Header) && listed.Modified == httpclient.Modified(w.last.Header) {
		return true, nil // An earlier lookup has seen this version stand still.
	}
	r := b.request(http.MethodHead, key)
	switch motion := w.Look(w.last.Header, w.last.ContentLength); motion {
	case httpclient.Settled, httpclient.Unproven:
		return motion == httpclient.Settled, nil
	case httpclient.Redated:
		if sum, _ := httpclient.Checksum(before, !b.OpaqueETags); sum.Algorithm != 0 {
			w.last = before // The checksum will show whether the bytes are whole, and no later pull will find the earlier date.
			return true, nil
		} else if pauses < maxPauses {
			return false, nil
		}
		return false, r.Fail(errcode.Invalid, "%w", unfitError(source.DatedNow))
	default:
		return false, httpclient.Unsettled(r.Fail(errcode.Unavailable,
			"%w, or the store dates every answer now; waiting for this object to keep its size, ETag and date for a second", source.ErrUnsettled))
	}
}
