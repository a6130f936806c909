package doctor

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/api/local"
)

// checkRights has the daemon's user try the key and the store. Root's own success shows nothing of that.
func (e *exam) checkRights(ctx context.Context) (findings []Finding) {
	store := filepath.Join(e.Data, "store")
	who := e.daemonsUser(store)
	if os.Geteuid() != 0 || who == nil || who.Uid == 0 {
		return nil
	}
	mayNot := func(right, path string) bool {
		test := exec.CommandContext(ctx, "test", right, path)
		test.SysProcAttr = &syscall.SysProcAttr{Credential: who}
		_, absent := os.Stat(path)
		exit, refused := errors.AsType[*exec.ExitError](test.Run())
		return absent == nil && refused && exit.ExitCode() == 1
	}
	if mayNot("-r", e.KeyFile) {
		findings = append(findings, find("rights", Failed, "the daemon runs as user %d, who cannot read %s; give that user the file", who.Uid, e.KeyFile))
	}
	for _, dir := range []string{e.Data, store, filepath.Join(store, "content"), filepath.Join(e.Data, "catalog"), filepath.Join(e.Data, "names")} {
		if mayNot("-w", dir) {
			return append(findings, find("rights", Failed, "the daemon runs as user %d, who cannot write to %s; give that user the folder and its files", who.Uid, dir))
		}
	}
	return findings
}

// daemonsUser returns the owner of the running daemon's socket, or else of the store.
func (e *exam) daemonsUser(store string) *syscall.Credential {
	owned := store
	if e.daemon != nil {
		owned = filepath.Join(e.Data, local.SocketName)
	}
	info, err := os.Stat(owned)
	if err != nil {
		return nil
	}
	owner := info.Sys().(*syscall.Stat_t)
	who := &syscall.Credential{Uid: owner.Uid, Gid: owner.Gid}
	if account, err := user.LookupId(strconv.Itoa(int(who.Uid))); err == nil {
		groups, _ := account.GroupIds()
		for _, group := range groups {
			id, _ := strconv.Atoi(group)
			who.Groups = append(who.Groups, uint32(id))
		}
	}
	return who
}
