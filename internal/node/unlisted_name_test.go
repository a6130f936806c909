package node_test

import (
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestARefusalUnderANameThatNobodyHasListedSuspendsTheFormerName(t *testing.T) {
	t.Parallel()
	const former = "org/former"
	var d detour
	s := startBehind(t, &d, sharing(hub.Private, true), 1)
	n := s.nodes[0]
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.Replace(r.URL.Path, former, model, 1)
		return false
	})
	pullAll(s.nodes, former, "both")
	pullAll(s.nodes, former, "owner")
	s.hub.SetAccess(model, hub.Private, "owner")
	if _, err := n.tryPull(t.Context(), model, "both"); err == nil {
		t.Fatal("the hub has not refused the token")
	}
	d.set(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	eventually(t, "the owner's pull comes from memory", func() bool { return must(n.tryPull(t.Context(), former, "owner")).remembered })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var bug error
	if _, err := n.tryPull(ctx, former, "both"); err == nil {
		bug = errors.New("in an outage, the refused token got the repository under its former name")
	}
	knownissue.Expect(t, bug)
}
