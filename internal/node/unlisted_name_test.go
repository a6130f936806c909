package node_test

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestARefusalUnderANameThatNobodyHasListedSuspendsTheFormerName(t *testing.T) {
	t.Parallel()
	const former = "org/former"
	var d detour
	s := startBehind(t, &d, sharing(hub.Private, true), 2)
	n := s.nodes[0]
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		r.URL.Path = strings.Replace(r.URL.Path, former, model, 1)
		return false
	})
	pullAll(s.nodes[:1], former, "both")
	pullAll(s.nodes[:1], former, "owner")
	s.hub.SetAccess(model, hub.Private, "owner")
	for token, name := range map[string]string{"both": model, "owner": "org/mistyped"} {
		if _, err := s.nodes[1].tryPull(t.Context(), name, token); err == nil { // That node has none of the grants.
			t.Fatal("the hub has not refused", name)
		}
	}
	d.set(func(w http.ResponseWriter, _ *http.Request) bool {
		w.WriteHeader(http.StatusServiceUnavailable)
		return true
	})
	eventually(t, "the owner's pull comes from memory", func() bool { return must(n.tryPull(t.Context(), former, "owner")).remembered })
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second) // Memory stands in after three.
	defer cancel()
	if _, err := n.tryPull(ctx, former, "both"); err == nil {
		t.Error("in an outage, the refused token got the repository under its former name")
	}
}
