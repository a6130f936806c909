package cli

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
)

// A timeout may strike at any moment of a redial, and reports the last reason that was given.
func TestAMissingDaemonStaysTheReasonForWaiting(t *testing.T) {
	ctx, timeOut := context.WithCancel(t.Context())
	defer timeOut()
	var reasons []string
	waiting := func(reason string) {
		reasons = append(reasons, reason)
		if len(reasons) == 3 {
			timeOut()
		}
	}
	err := withNode(ctx, config.Settings{Data: t.TempDir(), Site: "paris"}, waiting, func(node local.Client) error {
		waiting("the node is working")
		_, err := node.Status(ctx)
		return err
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	for _, reason := range reasons {
		if !strings.Contains(reason, "belongs to a site") {
			t.Errorf("with no daemon, the reason was %q", reason)
		}
	}
}

// On a busy machine a short timeout can pass before the first attempt.
func TestAMissingDaemonIsNamedEvenIfTheTimeIsUpAlready(t *testing.T) {
	ctx, timeOut := context.WithCancel(t.Context())
	timeOut()
	var reason string
	err := withNode(ctx, config.Settings{Data: t.TempDir(), Site: "paris"}, func(r string) { reason = r }, nil)
	if !errors.Is(err, context.Canceled) || !strings.Contains(reason, "belongs to a site") {
		t.Errorf("got %v, for the reason %q", err, reason)
	}
}
