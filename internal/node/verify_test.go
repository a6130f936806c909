package node_test

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

func TestAVerifyThatCannotOpenAFileSaysSoAndCallsNothingDamaged(t *testing.T) {
	t.Parallel()
	disk := &sickDisk{}
	holder, _, _ := soleHolder(t, disk)
	verify := func() (inventory.Report, error) {
		return holder.Manage(t.Context(), inventory.Request{Action: inventory.Verify}, inventory.Caller{Operator: true})
	}
	disk.fail("open", 1<<30)
	if report, err := verify(); err == nil || !strings.Contains(err.Error(), "too many open files") || report.Damaged != nil {
		t.Errorf("it ends with %v, and calls %q damaged", err, report.Damaged)
	}
	disk.fail("", 0)
	if report, err := verify(); err != nil || report.Damaged != nil || report.Done.Files != 1 {
		t.Errorf("afterwards it ends with %v, and reports %+v", err, report)
	}
}
