package vfs

import (
	"errors"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

func TestWhereAnotherUserIsTakenToWrite(t *testing.T) {
	const bob, team = 60003, 60100
	for name, test := range map[string]struct {
		entry           aclEntry
		colleague, want bool
	}{
		"named in the ACL":             {entry: aclEntry{aclNamedUser, 7, bob}, want: true},
		"only the mask allows it":      {entry: aclEntry{aclNamedUser, 7, bob + 1}},
		"a colleague's unknown group":  {entry: aclEntry{aclNamedGroup, 7, team}, colleague: true, want: true},
		"unknown, with a planted link": {entry: aclEntry{aclNamedGroup, 7, team}},
	} {
		dir, err := os.Open(t.TempDir())
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = dir.Close() })
		entries := []aclEntry{{aclOwner, 7, aclNoID}, test.entry, {aclGroup, 0, aclNoID}, {aclMask, 7, aclNoID}, {aclOthers, 0, aclNoID}}
		if test.entry.Tag == aclNamedGroup {
			entries[1], entries[2] = entries[2], entries[1]
		}
		var stat unix.Stat_t
		if err := errors.Join(setACL(dir, entries), unix.Fstat(int(dir.Fd()), &stat)); errors.Is(err, errors.ErrUnsupported) {
			t.Skip("this disk has no ACLs")
		} else if err != nil {
			t.Fatal(err)
		}
		s := makerOf(&unix.Stat_t{Uid: bob, Gid: stat.Gid}, int(dir.Fd()), &stat)
		if s.colleague = test.colleague; s.may(unix.W_OK, int(dir.Fd()), &stat) != test.want {
			t.Errorf("%s: want %v", name, test.want)
		}
	}
	if own := uint32(os.Geteuid()); !onlyTrustedWrite(&unix.Stat_t{Uid: own, Mode: 0o755}) || onlyTrustedWrite(&unix.Stat_t{Uid: own, Mode: 0o777}) {
		t.Error("a link in the caller's own folder must be trusted exactly if nobody else can write there")
	}
}
