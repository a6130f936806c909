package hfproxy

import (
	"context"
	"net/http"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/listings"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// plant leaves the endpoint as a pause of a minute does, before any timer has fired: it has an answer of that age.
func (w *world) plant(q question, listing source.Listing, life time.Duration) {
	then := time.Now().Add(-time.Minute)
	listing.Asked = then
	_, leave := w.mirror.listings.join(q, func(ctx context.Context, offer func(answer)) error {
		offer(answer{listing: listing, asked: q.target, began: then, life: life})
		<-ctx.Done()
		return nil
	})
	leave(time.Hour)
}

func TestAnAnswersAgeIsCheckedWhenItIsUsed(t *testing.T) {
	w := newWorld(t)
	branch := source.Target{Repo: "org/model", Revision: "main"}
	old, _, err := w.mirror.node.Resolve(w.Context(), branch, "", func(string) {})
	w.must(err)
	w.inject(hub.Fault{Kind: hub.MoveBranch})
	w.plant(question{target: branch}, old, w.timing.branch)
	content, _ := w.content(shard)
	w.expect(w.do("GET "+branchURL), http.StatusOK, content)

	private, _, err := w.mirror.node.Resolve(w.Context(), source.Target{Repo: "org/private", Revision: "main"}, "good", func(string) {})
	w.must(err)
	w.plant(question{target: private.Target(), token: "revoked"}, private, listings.AccessLife)
	if r := w.do("HEAD /org/private/resolve/"+private.Commit+"/"+shard, "Authorization: Bearer revoked"); r.StatusCode == http.StatusOK {
		t.Error("a permission of a minute ago was used")
	}
}
