package delivery

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// Users that need no account.
const (
	daemonUID = 60001 + iota
	aliceUID
	bobUID
	carolUID
)

const (
	token = "hf_letMeIn"
	shard = "model.safetensors"
)

var (
	files   = []hub.File{{Path: shard, Size: 2<<20 + 1}, {Path: "config.json", Size: 100, Plain: true}}
	public  = hub.Repo{Name: "org/public", Files: files}
	private = hub.Repo{Name: "org/private", Files: files, Access: hub.Private, Tokens: []string{token}}
	gated   = hub.Repo{Name: "org/gated", Files: files, Access: hub.Gated, Tokens: []string{token}}
)

// machine is one daemon, and what its users have pulled.
type machine struct {
	*cluster.Cluster
	node *cluster.Node
}

func newMachine(t *testing.T, daemon int, repos ...hub.Repo) machine {
	c := cluster.New(t, 0, repos...)
	c.User(aliceUID) // skips the test without root
	return machine{c, c.User(daemon).Serve()}
}

// pull pulls under a umask, and returns the folder. It skips the test on a disk that needs no hard links.
func (m machine) pull(u cluster.User, umask string, args ...string) string {
	m.Helper()
	kettle := u.Command("kettle").Path
	script := []string{"-c", `umask $0 && exec "$@"`, umask, kettle, "pull", "--json", "--data", m.node.Data}
	out := u.With("HF_TOKEN="+token).Run(0, "sh", append(script, args...)...).Stdout
	if strings.Contains(out, `"reflink"`) {
		m.Skip("this disk has reflinks, and needs no hard links")
	}
	_, path, _ := strings.Cut(out[strings.LastIndex(out, "\n"):], `"path":"`)
	path, _, _ = strings.Cut(path, `"`)
	return path
}

func (m machine) stat(path ...string) *syscall.Stat_t {
	m.Helper()
	var stat syscall.Stat_t
	m.Must(syscall.Stat(filepath.Join(path...), &stat))
	return &stat
}

// linked reports whether a file is a hard link to one in the store.
func (m machine) linked(path ...string) bool {
	stored, _ := filepath.Glob(filepath.Join(m.node.Data, "store", "content", "*.sealed"))
	return slices.ContainsFunc(stored, func(s string) bool { return m.stat(s).Ino == m.stat(path...).Ino })
}

func (m machine) restart() {
	m.node.Kill()
	m.node.Boot()
}

// overwrite saves over a file in place, as root.
func (m machine) overwrite(path ...string) {
	m.Helper()
	m.Must(os.WriteFile(filepath.Join(path...), []byte("fine-tuned"), 0))
}

func reads(u cluster.User, path ...string) bool {
	return u.Start("head", "-c1", filepath.Join(path...))().Code == 0
}

func TestWhoeverCanWriteToAnInodeSharesItWithNobody(t *testing.T) {
	for name, order := range map[string][]int{
		"root first":         {0, aliceUID, bobUID, daemonUID, 0},
		"root between":       {aliceUID, 0, daemonUID, bobUID},
		"the daemon's first": {daemonUID, 0, aliceUID},
	} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, daemonUID, public)
			var dirs []string
			for i, uid := range order {
				args := []string{public.Name, "--to", "got"}
				dir := m.pull(m.User(uid), "022", args[:1+2*(i%2)]...) // every other one into the hub's cache
				if want := i == 0; m.linked(dir, shard) != want {
					t.Errorf("pull %d, by user %d: linked is %v", i, uid, !want)
				}
				dirs = append(dirs, dir)
				m.restart()
			}
			m.overwrite(dirs[slices.Index(order, 0)], shard)
			m.overwrite(dirs[slices.Index(order, 0)], "config.json")
			for i := range order {
				if i != slices.Index(order, 0) {
					m.Holds(dirs[i], public.Name)
				}
			}
			m.Holds(m.pull(m.User(carolUID), "022", public.Name), public.Name)
		})
	}
}

func TestConcurrentPullsByRootAndAUserShareNoInode(t *testing.T) {
	m := newMachine(t, 0, public)
	root, alice := m.Me(), m.User(aliceUID)
	for range 10 {
		wait := root.Start("kettle", "pull", "--data", m.node.Data, public.Name, "--to", "got")
		hers := m.pull(alice, "022", public.Name, "--to", "got")
		if r := wait(); r.Code != 0 || m.stat(r.Stdout, shard).Ino == m.stat(hers, shard).Ino {
			t.Fatalf("root's pull failed, or shares her inode: %+v", r)
		}
		m.Must(os.RemoveAll(hers))
		m.Must(os.RemoveAll(filepath.Join(root.Home, "got")))
	}
}

func TestAnInodeGoesToTheNextUserOnceItsLinksAreGone(t *testing.T) {
	m := newMachine(t, 0, public)
	root := m.Me()
	roots := m.pull(root, "022", public.Name, "--to", "got")
	m.Must(os.Chmod(filepath.Join(roots, shard), os.ModeSetuid|0o777))
	if again := m.pull(root, "022", public.Name, "--to", "got"); m.stat(again, shard).Mode&0o7777 != 0o644 {
		t.Error("a changed mode was passed on")
	}
	hers := m.pull(m.User(aliceUID), "022", public.Name, "--to", "got")
	if mode := m.stat(hers, shard).Mode & 0o7777; !m.linked(hers, shard) || mode != 0o444 {
		t.Errorf("her weights are a copy, or have mode %o", mode)
	}
	if m.linked(m.pull(m.Me(), "022", public.Name), shard) {
		t.Error("root still gets links")
	}
}

func TestWeightsThatRootGaveAwayAreNotLinkedAgain(t *testing.T) {
	m := newMachine(t, daemonUID, private)
	given := filepath.Join(m.pull(m.Me(), "022", private.Name, "--to", "got"), shard)
	m.Must(os.Chown(given, aliceUID, aliceUID))
	if m.linked(m.pull(m.Me(), "022", private.Name), shard) {
		t.Error("root got a link to her file")
	}
	m.Must(os.Chmod(given, 0o600)) // now the daemon cannot read it
	m.restart()
	m.Holds(m.pull(m.Me(), "022", private.Name), private.Name)
}

// A link that no record explains, as when the record is lost, may be anybody's.
func TestLinksOfUnknownOriginAreNotJoined(t *testing.T) {
	m := newMachine(t, 0, public)
	root, alice := m.Me(), m.User(aliceUID)
	hers := m.pull(alice, "022", public.Name, "--to", "got")
	m.node.Kill()
	records, _ := filepath.Glob(filepath.Join(m.node.Data, "store", "content", "*.audience"))
	m.Must(os.Remove(records[0]))
	m.node.Boot()
	if m.pull(alice, "022", public.Name, "--to", "got"); !m.linked(hers, shard) {
		t.Error("the only link was replaced by a copy")
	}
	m.Must(os.Link(filepath.Join(hers, shard), filepath.Join(root.Home, shard)))
	if m.linked(m.pull(m.User(bobUID), "022", public.Name), shard) {
		t.Error("another user joined the links")
	}
	m.overwrite(m.pull(root, "022", public.Name, "--to", "."), shard)
	m.Holds(hers, public.Name)
}

func TestAnAddedOriginalIsSharedWithNoDelivery(t *testing.T) {
	m := newMachine(t, 0, public)
	root, alice := m.Me(), m.User(aliceUID)
	originals := []string{filepath.Join(m.pull(root, "022", public.Name, "--to", "pulled"), shard)}
	for _, mode := range []os.FileMode{0o444, 0o400, os.ModeSetuid | 0o555} {
		path := filepath.Join(root.Home, mode.String())
		m.Must(os.WriteFile(path, []byte(strings.Repeat(mode.String(), 1<<17)), 0))
		m.Must(os.Chmod(path, mode))
		originals = append(originals, path)
	}
	for _, original := range originals {
		before := m.stat(original)
		id := root.Run(0, "kettle", "add", "--data", m.node.Data, "--", original).Stdout
		for _, u := range []cluster.User{m.Me(), alice} {
			got := m.stat(m.pull(u, "022", id))
			if got.Ino == before.Ino || got.Mode&0o7133 != 0 {
				t.Errorf("user %d got %s itself, or mode %o", u.UID, original, got.Mode)
			}
		}
		if after := m.stat(original); after.Mode != before.Mode || after.Mtim != before.Mtim {
			t.Errorf("%s was changed", original)
		}
	}
}

func TestTextAndSmallFilesBelongToTheUser(t *testing.T) {
	repo := hub.Repo{Name: "org/model", Files: []hub.File{
		{Path: "tokenizer.json", Size: 3 << 20}, {Path: "small.bin", Size: 1<<20 - 1}, {Path: shard, Size: 1 << 20},
	}}
	m := newMachine(t, daemonUID, repo)
	alice := m.User(aliceUID)
	for _, args := range [][]string{{}, {"--copy"}, {"--to", "got"}, {"--to", "got", "--copy"}} {
		dir := m.pull(alice, "027", append(args, repo.Name)...)
		m.Holds(dir, repo.Name)
		for _, f := range repo.Files {
			got := m.stat(dir, f.Path)
			own := got.Nlink == 1 && got.Uid == aliceUID && got.Mode&0o7777 == 0o640
			if want := f.Path != shard || slices.Contains(args, "--copy"); own != want {
				t.Errorf("%v: %s has %d links, owner %d and mode %o", args, f.Path, got.Nlink, got.Uid, got.Mode)
			}
		}
	}
}

func TestPrivateWeightsAreReadableOnlyByThoseLetIn(t *testing.T) {
	for name, daemon := range map[string]int{"root": 0, "own user": daemonUID} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, daemon, gated)
			alice, bob, carol := m.User(aliceUID), m.User(bobUID), m.User(carolUID)
			hers := m.pull(alice, "022", gated.Name, "--to", "got")
			if !reads(alice, hers, shard) || reads(bob, hers, shard) || !reads(bob, hers, "config.json") {
				t.Error("the wrong users can read her files")
			}
			m.restart()
			his := m.pull(bob, "022", gated.Name)
			if !m.linked(hers, shard) || m.linked(his, shard) || !reads(alice, hers, shard) || !reads(bob, his, shard) {
				t.Error("two users who were let in do not each have a readable inode")
			}
			roots := m.pull(m.Me(), "000", gated.Name)
			for _, dir := range []string{hers, his, roots, m.pull(bob, "000", gated.Name, "--copy")} {
				if reads(carol, dir, shard) {
					t.Errorf("a stranger can read the weights in %s", dir)
				}
			}
		})
	}
}

func TestAPublicMirrorOpensNoPrivateDelivery(t *testing.T) {
	same := []hub.File{{Path: shard, Size: 2 << 20, Content: "the same"}}
	secret, mirror := private, public
	secret.Files, mirror.Files = same, same
	for name, order := range map[string][]hub.Repo{"private first": {secret, mirror}, "public first": {mirror, secret}} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, daemonUID, secret, mirror)
			dirs := map[string]string{}
			for _, repo := range order {
				dirs[repo.Name] = m.pull(m.User(aliceUID), "022", repo.Name)
			}
			if bob := m.User(bobUID); reads(bob, dirs[secret.Name], shard) || !reads(bob, dirs[mirror.Name], shard) {
				t.Error("one delivery has the other's permissions")
			}
		})
	}
}

// teamFolder returns a folder in which every user may replace files.
func (m machine) teamFolder() string {
	dir := m.User(carolUID).Home
	m.Must(os.Chmod(dir, 0o777))
	return dir
}

func TestUsersWhoPullIntoOneFolderAllKeepItsPrivateLink(t *testing.T) {
	m := newMachine(t, daemonUID, gated)
	alice, bob, team := m.User(aliceUID), m.User(bobUID), m.teamFolder()
	for range 2 {
		for _, u := range []cluster.User{alice, bob, m.Me()} {
			m.pull(u, "000", gated.Name, "--to", team)
		}
		if !reads(alice, team, shard) || !reads(bob, team, shard) || reads(m.User(carolUID), team, shard) {
			t.Error("the wrong users can read the weights")
		}
		m.user(0).Run(0, "kettle", "rm", gated.Name) // The link is then to an inode that the node no longer has.
	}
}

func TestAPullTakesNoPrivateCopyAwayFromAnotherUser(t *testing.T) {
	m := newMachine(t, daemonUID, gated)
	alice, bob, team := m.User(aliceUID), m.User(bobUID), m.teamFolder()
	m.pull(alice, "000", gated.Name, "--to", team, "--copy")
	m.contains(m.user(bobUID).With("HF_TOKEN="+token).Run(7, "kettle", "pull", gated.Name, "--to", team).Stderr, "setfacl")
	if m.pull(m.Me(), "000", gated.Name, "--to", team); !reads(alice, team, shard) || reads(bob, team, shard) {
		t.Fatal("the wrong users can read the weights")
	}

	file, err := os.Open(filepath.Join(team, shard))
	m.Must(err)
	defer file.Close()
	m.Must(vfs.AddReader(file, bobUID))
	for _, u := range []cluster.User{bob, alice} {
		if m.pull(u, "000", gated.Name, "--to", team); !reads(alice, team, shard) || !reads(bob, team, shard) {
			t.Errorf("the pull of user %d took them away from the other", u.UID)
		}
	}
}

func TestAPrivateFileThatIsReplacedKeepsItsReaders(t *testing.T) {
	m := newMachine(t, daemonUID, gated)
	alice, bob, team := m.User(aliceUID), m.User(bobUID), m.teamFolder()
	m.pull(alice, "000", gated.Name, "--to", team, "--copy")
	m.Must(os.Chmod(filepath.Join(team, shard), 0o644))
	for _, u := range []cluster.User{bob, m.Me(), alice} {
		m.pull(u, "000", gated.Name, "--to", team, "--copy")
		if !reads(alice, team, shard) || !reads(bob, team, shard) || reads(m.User(carolUID), team, shard) {
			t.Errorf("after the pull of user %d, the wrong users can read the weights", u.UID)
		}
	}
}

func TestBaitAtAPrivateFilesPathBringsItsOwnerNothing(t *testing.T) {
	m := newMachine(t, daemonUID, gated)
	carol, team := m.User(carolUID), m.teamFolder()
	carol.Run(0, "sh", "-c", `truncate -s $1 "$0" && chmod 644 "$0"`, filepath.Join(team, shard), strconv.FormatInt(files[0].Size, 10))
	if m.Holds(m.pull(m.User(aliceUID), "000", gated.Name, "--to", team), gated.Name); reads(carol, team, shard) {
		t.Error("she can read the weights")
	}
}
