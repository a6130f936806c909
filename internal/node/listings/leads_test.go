package listings

import (
	"slices"
	"testing"
)

func TestOnlyAPlainHubsNameIsLookedUp(t *testing.T) {
	for _, hub := range []string{"https://hub", "http://127.0.0.1:80", "http://hub through proxy:3128", "http://hub/path through http://proxy"} {
		if leadsOf(hub) != nil {
			t.Errorf("%s is looked up", hub)
		}
	}
	for range 10 { // A starved machine may miss the deadline.
		if slices.Contains(leadsOf("http://localhost:8080/hub").get(t.Context()), "127.0.0.1") {
			return
		}
	}
	t.Error("localhost leads nowhere")
}
