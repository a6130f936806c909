package publishing

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

const weightsPath = "shards/model.safetensors"

// saveOver writes other weights into the inode that a folder has, as a training job does.
func (f *fleet) saveOver(dir string) {
	path := filepath.Join(dir, weightsPath)
	f.Must(os.Chmod(path, 0o644))
	f.Must(os.WriteFile(path, checkpoint("other")[weightsPath], 0))
}

func TestNoFileOfAUserSharesAKeepersInode(t *testing.T) {
	f := start(t, 2, 0)
	pull := func(n *cluster.Node, target string) string {
		return f.kettle(0, n, "pull", target, "--to", f.Me().Home).Stdout
	}
	added := f.write(checkpoint("one"))
	f.Must(os.Chmod(filepath.Join(added, weightsPath), 0o444))
	id := f.kettle(0, f.here[0], "add", added).Stdout
	pulled := pull(f.here[1], id)
	folders := []string{added, pulled, f.kettle(0, f.here[1], "path", id).Stdout}

	f.kettle(0, f.here[1], "publish", pulled, "team/policy@v1")
	f.publish(f.here[0], "one", "team/policy@best")
	f.kettle(0, f.here[0], "unpublish", "team/policy@best") // Its files are still those of v1.
	for _, n := range f.here {
		n.Restart()
		f.kettle(0, n, "add", added)
		folders = append(folders, pull(n, "team/policy"), pull(n, id), f.kettle(0, n, "path", "team/policy").Stdout)
	}
	for _, dir := range folders {
		f.saveOver(dir)
	}
	for _, n := range f.here {
		f.kettle(0, n, "unhold", id) // The holds themselves are damaged.
		if said := f.kettle(0, n, "verify"); strings.Contains(said.Stdout+said.Stderr, weightsPath) {
			t.Errorf("%+v", said)
		}
		f.expect(n, "team/policy", "one")
	}
}

func TestAMachineThatAddedTheSameFilesBecomesAKeeper(t *testing.T) {
	f := start(t, 3, 0)
	id := f.publish(f.here[0], "one", "team/policy@v1")
	keepers := f.awaitTwo(id, f.here)
	f.kettle(0, without(f.here, keepers...)[0], "add", f.write(checkpoint("one")))
	for _, n := range keepers {
		f.wipe(n)
	}
	keepers[0].Boot()
	f.awaitTwo(id, f.here)
}

func TestAFormerKeeperStillKnowsTheFiles(t *testing.T) {
	f := start(t, 3, 0)
	former := f.here[0]
	id := f.publish(former, "one", "team/policy@v1")
	f.kettle(0, former, "drain")
	f.kettle(0, former, "drain", "--undo")
	former.Restart()
	for _, n := range f.here[1:] {
		f.wipe(n)
	}
	f.here[1].Boot()
	f.awaitTwo(id, f.here)
}

func TestUnpublishFreesAFullDisk(t *testing.T) {
	f := start(t, 2, 0)
	full := f.here[1]
	full.Kill()
	if err := syscall.Mount("tmpfs", full.Data, "tmpfs", 0, "size=8m"); err != nil {
		cluster.Missing(t, "root, to mount a small disk")
	}
	t.Cleanup(func() { _ = syscall.Unmount(full.Data, syscall.MNT_DETACH) })
	full.Boot()
	f.Settle()
	f.recover(full, full)
	for _, n := range f.here { // It is run first on another machine, and then on the full one.
		f.publish(full, "one", "team/policy@v1")
		log, err := os.OpenFile(filepath.Join(full.Data, "names/table"), os.O_WRONLY|os.O_APPEND, 0)
		f.Must(err)
		for err == nil { // Filling the log itself leaves no room even in its last block.
			_, err = log.WriteString(strings.Repeat(" ", 1<<20))
		}
		f.Must(log.Close())
		f.kettle(0, n, "unpublish", "team/policy@v1")
		f.Await("the space is free", func() bool {
			var disk syscall.Statfs_t
			return syscall.Statfs(full.Data, &disk) == nil && int64(disk.Bavail)*disk.Bsize > 1<<20
		})
		f.Must(os.Truncate(log.Name(), 0))
	}
}

func TestUnholdWorksOnAFullDisk(t *testing.T) {
	f := start(t, 1, 0)
	n := f.here[0]
	n.Kill()
	if err := syscall.Mount("tmpfs", n.Data, "tmpfs", 0, "size=16m"); err != nil {
		cluster.Missing(t, "root, to mount a small disk")
	}
	t.Cleanup(func() { _ = syscall.Unmount(n.Data, syscall.MNT_DETACH) })
	n.Boot()
	held := f.kettle(0, n, "path", "org/model").Stdout
	if err := os.WriteFile(filepath.Join(n.Data, "ballast"), make([]byte, 16<<20), 0o600); err == nil {
		t.Fatal("the disk is not full")
	}
	f.kettle(0, n, "unhold", "org/model")
	if _, err := os.Stat(held); err == nil {
		t.Error("the folder is still there")
	}
}

func TestAKeepersCopyForAHoldLeavesKeepFreeAlone(t *testing.T) {
	f := start(t, 2, 0)
	n := f.here[1]
	n.Kill()
	if err := syscall.Mount("tmpfs", n.Data, "tmpfs", 0, "size=16m"); err != nil {
		cluster.Missing(t, "root, to mount a small disk")
	}
	t.Cleanup(func() { _ = syscall.Unmount(n.Data, syscall.MNT_DETACH) })
	n.Restart("--keep-free", "13MiB")
	f.Settle()
	f.recover(n, n)
	f.publish(n, "one", "team/policy@v1")
	f.refused(noSpace, n, "path team/policy@v1", "--keep-free")

	n.Restart("--keep-free", "10MiB")
	f.kettle(0, n, "pull", "org/model", "--copy", "--to", "got")
	f.kettle(0, n, "path", "team/policy@v1")
	var disk syscall.Statfs_t
	f.Must(syscall.Statfs(n.Data, &disk))
	if free := int64(disk.Bavail) * disk.Bsize; free < 10<<20 {
		t.Errorf("nothing was evicted for the copy, and %d bytes are free", free)
	}
}

func TestPublishUsesAReloadedQuota(t *testing.T) {
	settings := filepath.Join(t.TempDir(), "settings")
	quota := func(size string) error { return os.WriteFile(settings, fmt.Appendf(nil, "quota = %q", size), 0o600) }
	if err := quota("1MiB"); err != nil {
		t.Fatal(err)
	}
	f := start(t, 2, 0, "--config", settings)
	dir := f.write(checkpoint("one"))
	f.refused(noSpace, f.here[0], "publish "+dir+" team/policy@v1", "--quota")
	f.Must(quota("1GiB"))
	f.here[1].Restart()
	f.here[0].Signal(syscall.SIGHUP)
	f.Await("publish succeeds", func() bool {
		return f.here[0].Start("kettle", "publish", "--data", f.here[0].Data, dir, "team/policy@v1")().Code == 0
	})
}

// opened reports whether some process has a file open.
func opened(path string) bool {
	descriptors, _ := filepath.Glob("/proc/[0-9]*/fd/*")
	for _, fd := range descriptors {
		if target, _ := os.Readlink(fd); target == path {
			return true
		}
	}
	return false
}

func TestAFolderThatChangesDuringAPublishBindsNothing(t *testing.T) {
	f := start(t, 2, 0, "--bootstrap-expect", "2")
	n := f.here[0]
	for name, change := range map[string]func(dir string){
		"written": f.saveOver,
		"grown":   func(dir string) { f.Must(os.WriteFile(filepath.Join(dir, "late"), nil, 0o644)) },
		"shrunk":  func(dir string) { f.Must(os.Remove(filepath.Join(dir, "LICENSE"))) },
	} {
		dir := f.write(checkpoint("one"))
		n.Signal(syscall.SIGSTOP)
		publishing := n.Start("kettle", "publish", "--data", n.Data, dir, "team/policy@"+name)
		f.Await("the command has opened its last file", func() bool { return opened(filepath.Join(dir, weightsPath)) })
		change(dir)
		n.Signal(syscall.SIGCONT)
		if r := publishing(); r.Code != corrupt || !strings.Contains(r.Stderr, "changed") {
			t.Errorf("%s: %+v", name, r)
		}
		f.refused(notFound, n, "pull team/policy@"+name)
	}
}

func TestAnotherUsersLinkLeadsOnlyToThatUsersFiles(t *testing.T) {
	f := start(t, 2, 0)
	n, user := f.here[0], f.User(1001)
	secrets := f.write(map[string][]byte{"key": []byte("secret")})
	user.Run(0, "sh", "-ec", `mkdir leak sound; echo hers > blob; ln -s ../blob sound/config.json; ln -s sound latest
		ln -s "$0/key" leak/notes; ln -s "$0" folder`, secrets)
	for _, path := range []string{"leak", "leak/notes", "folder", "folder/key"} {
		f.refused(denied, n, "publish "+filepath.Join(user.Home, path)+" team/policy@v1", "symbolic link")
		f.refused(denied, n, "add "+filepath.Join(user.Home, path), "symbolic link")
	}
	f.kettle(0, n, "publish", filepath.Join(user.Home, "latest"), "team/policy@v1")

	own := f.Me().Home
	f.Must(os.Symlink(filepath.Join(user.Home, "blob"), filepath.Join(own, "config.json")))
	f.kettle(0, n, "publish", own, "team/policy@v2")
}

func TestAKeeperThatHasLostItsLedgerStillHasItsGoodPieces(t *testing.T) {
	for _, linked := range []bool{false, true} { // A link makes the keeper repair a copy, and not the file itself.
		t.Run(fmt.Sprint(linked), func(t *testing.T) {
			f := start(t, 2, 0)
			id := f.publish(f.here[0], "one", "team/policy@v1")
			f.awaitTwo(id, f.here)
			weights := checkpoint("one")["shards/model.safetensors"]
			stem := fmt.Sprintf("store/content/sha256-%x-%d", sha256.Sum256(weights), len(weights))
			each(f.here, (*cluster.Node).Kill)
			for i, n := range f.here {
				path, decayed := filepath.Join(n.Data, stem+".sealed"), slices.Clone(weights)
				decayed[i*(len(weights)-1)] ^= 1
				f.Must(errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, decayed, 0), os.Chmod(path, 0o444)))
				if linked {
					f.Must(os.Link(path, filepath.Join(n.Home, "link")))
				}
			}
			f.Must(os.Remove(filepath.Join(f.here[0].Data, stem+".ledger")))
			each(f.here, (*cluster.Node).Boot)
			f.expect(f.here[1], "team/policy@v1", "one")
			f.awaitTwo(id, f.here)
		})
	}
}

func TestAMachineThatAddedTheFileUnderAnotherNameBecomesAKeeper(t *testing.T) {
	f := start(t, 3, 0)
	weights := checkpoint("one")[weightsPath]
	dir := f.write(map[string][]byte{"published.bin": weights, "added.bin": weights})
	id := f.kettle(0, f.here[0], "publish", filepath.Join(dir, "published.bin"), "team/policy@v1").Stdout
	commit := f.here[0].Run(0, "kettle", "hash", f.write(map[string][]byte{"published.bin": weights})).Stdout
	keepers := f.awaitTwo(commit, f.here)
	adder := without(f.here, keepers...)[0]
	f.kettle(0, adder, "add", filepath.Join(dir, "added.bin"))
	for _, n := range keepers {
		f.wipe(n)
	}
	keepers[0].Boot()
	f.kettle(0, adder, "pull", id, "--to", f.Me().Home)
	f.awaitTwo(commit, f.here)
}
