package local

import (
	"context"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestOnlyThePagesOfPaidReadsMayBeWritten(t *testing.T) {
	fd, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		t.Fatal(err)
	}
	file := os.NewFile(uintptr(fd), "memory")
	defer file.Close()
	const size, place, length = 32<<20 + 5, 8<<20 + 1, 9 << 20
	if err := file.Truncate(size); err != nil {
		t.Fatal(err)
	}
	m, err := ShareMemory(file)
	if err != nil {
		t.Fatal(err)
	}
	m.bytes[place-1] = 1
	m.Pay([]Read{{1, place, 0, 0, length / 3, length, 3}, {2, size - 1, 0, 0, 1, 1, 1}, {3, size, 0, 0, 1, 1, 1}, {4, -1, 0, 0, 1, 1, 1}})
	if m.bytes[place-1] != 1 {
		t.Error("a byte beside a read has changed")
	}
	for span, paid := range map[[2]int64]bool{
		{place, place + length}: true, {size - 1, size}: true, {0, 0}: true,
		{0, 1}: false, {4 << 20, place + 1}: false, {place, 24 << 20}: false,
	} {
		if err := m.checkPaid(span[0], span[1]); (err == nil) != paid || span[1] > 0 && m.isWritten(span[0], span[1]) != paid {
			t.Errorf("bytes %d: %v", span, err)
		}
	}
}

func TestAUsersStreamsOpenNoFileBeyondTheShare(t *testing.T) {
	s := &stream{exchange: &exchange{conn: &conn{account: newAccount(shares{})}}, entries: make([]source.Entry, 1)}
	ctx, fail := context.WithCancelCause(t.Context())
	s.fail = fail
	if s.prepare([]int{0}, nil); !errcode.Is(context.Cause(ctx), errcode.Unavailable) {
		t.Errorf("got %v", context.Cause(ctx))
	}
}
