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
	findings = tryAs(ctx, *who, "-r", "read", e.KeyFile)
	for _, dir := range []string{e.Data, store, filepath.Join(store, "content"), filepath.Join(e.Data, "catalog"), filepath.Join(e.Data, "names")} {
		if found := tryAs(ctx, *who, "-w", "write to", dir); found != nil {
			return append(findings, found...)
		}
	}
	return findings
}

// tryAs returns a finding if a user lacks a right. It only warns if a group of the path would give that, since a launcher can add groups.
func tryAs(ctx context.Context, who syscall.Credential, right, verb, path string) []Finding {
	refused := func() bool {
		test := exec.CommandContext(ctx, "test", right, path)
		test.SysProcAttr = &syscall.SysProcAttr{Credential: &who}
		exit, failed := errors.AsType[*exec.ExitError](test.Run())
		return failed && exit.ExitCode() == 1
	}
	resolved, err := filepath.EvalSymlinks(path)
	if err != nil || !refused() {
		return nil
	}
	for ; resolved != filepath.Dir(resolved); resolved = filepath.Dir(resolved) {
		if info, err := os.Stat(resolved); err == nil && info.Sys().(*syscall.Stat_t).Gid != 0 {
			who.Groups = append(who.Groups, info.Sys().(*syscall.Stat_t).Gid)
		}
	}
	if !refused() {
		return []Finding{find("rights", Warning, "the daemon runs as user %d, who can %s %s only if its launcher adds a group", who.Uid, verb, path)}
	}
	return []Finding{find("rights", Failed, "the daemon runs as user %d, who cannot %s %s; give it to that user", who.Uid, verb, path)}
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
