package cli

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

func TestAUsersFolderForgesNoLineOfLs(t *testing.T) {
	var b strings.Builder
	describeDeliveries(&b, []inventory.Summary{{Delivered: 1, Deliveries: []inventory.Delivery{{Folders: []string{"/tmp/a\nforged"}}}}})
	if !strings.Contains(b.String(), `/tmp/a\nforged`) {
		t.Errorf("ls says:\n%s", &b)
	}
}
