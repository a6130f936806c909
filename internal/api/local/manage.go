package local

import (
	"context"
	"os"

	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// Manager is a Node whose stored files can be managed.
type Manager interface {
	// Manage acts on stored files. The kernel has said who the caller is.
	Manage(ctx context.Context, r inventory.Request, caller inventory.Caller) (inventory.Report, error)
}

// Manage lists, removes, pins or verifies the node's files.
func (c Client) Manage(ctx context.Context, r inventory.Request) (inventory.Report, error) {
	answer, err := c.await(ctx, request{Manage: &r}, nil, func(string) {}, nil)
	if err == nil && answer.Report == nil {
		err = errUnexpected
	}
	if err != nil {
		return inventory.Report{}, err
	}
	return *answer.Report, nil
}

func (x *exchange) manage(ctx context.Context, r inventory.Request) error {
	manager, ok := x.node.(Manager)
	if !ok {
		return errUnexpected
	}
	uid, err := x.user()
	if err != nil {
		return err
	}
	if changes := r.Action != inventory.List && r.Action != inventory.Verify && !r.DryRun; changes {
		if err := beginOnce(ctx); err != nil {
			return err
		}
	}
	report, err := manager.Manage(ctx, r, inventory.Caller{UID: uid, Operator: x.fromOperator(), Confirm: x.checkWaiting})
	if err != nil {
		return err
	}
	return x.send(reply{Report: &report}, nil)
}

// fromOperator reports whether the other end is root or this process's user.
func (c *conn) fromOperator() bool {
	uid, err := c.user()
	return err == nil && (uid == 0 || uid == os.Geteuid())
}

// user asks the kernel who is at the other end.
func (c *conn) user() (uid int, err error) {
	raw, err := c.SyscallConn()
	if err != nil {
		return 0, err
	}
	if failed := raw.Control(func(fd uintptr) { uid, err = peerUser(int(fd)) }); failed != nil {
		return 0, failed
	}
	return uid, err
}
