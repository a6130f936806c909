package listings

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAProxyThatBlocksTheHubClosesNothingToOtherMachines(t *testing.T) {
	s := newSite(t)
	blocker := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) }))
	t.Cleanup(blocker.Close)
	for _, proxy := range []string{s.front.URL, s.front.URL, blocker.URL} {
		s.Me().With("HTTP_PROXY="+proxy).Serve("--hub", "http://hub.invalid")
	}
	s.Settle()
	s.delivers(s.Nodes[0], repo, false)
	s.fail()
	blocked := s.Nodes[2]
	if r := blocked.Start("kettle", "pull", "--data", blocked.Data, "--to", "to", repo)(); r.Code == 0 {
		t.Errorf("the blocked machine was not told of its refusal: %+v", r)
	}
	s.Await("memory stands in", func() bool { // At first the site may reuse the hub's answer.
		_, remembered := s.pull(s.Nodes[1], repo)
		return remembered
	})
}
