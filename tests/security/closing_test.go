package security

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

const lootName = "loot.safetensors"

func TestEveryHolderClosesARepositoryThatHasTurnedPrivate(t *testing.T) {
	for name, turn := range map[string]func(c *cluster.Cluster, asker, holder *cluster.Node){
		"the holder is off for the refusal": func(c *cluster.Cluster, asker, holder *cluster.Node) {
			holder.Stop()
			awaitRefusal(c, asker, "", public.Name)
			holder.Boot()
		},
		"only a member's lookup shows it": func(c *cluster.Cluster, asker, _ *cluster.Node) {
			c.Await("the member sees that it is private", func() bool {
				_, body := get(c, asker.URL+"/api/models/"+public.Name, "Authorization: Bearer "+token)
				return strings.Contains(body, `"private":true`)
			})
		},
	} {
		for _, remote := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", in another site: ", remote), func(t *testing.T) {
				bait := listsShardOf(public, "thief/bait", lootName)
				c := cluster.New(t, 0, public, bait)
				c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: lootName})
				nodes := c.Serve(3)
				holder := nodes[2]
				if remote {
					holder = remoteNode(c)
				}
				pullOK(c, holder, "", public.Name)
				c.Hub.SetAccess(public.Name, hub.Private, token)
				turn(c, nodes[0], holder)
				// A pull of the bait that succeeded would keep the file public, so the holder is watched by what it shows to other users.
				c.Await("the holder has heard", func() bool {
					return !strings.Contains(c.User(aliceUID).Run(0, "kettle", "ls", "--data", holder.Data).Stdout, public.Name)
				})
				for _, n := range []*cluster.Node{holder, nodes[1]} {
					if got := pulls(c, n, "", bait.Name); got.Code == 0 {
						t.Errorf("a stranger has the file: %+v", got)
					}
				}
			})
		}
	}
}

// A paused member makes the holder's question to its site take seconds, which is time enough for a pull.
func TestAHolderThatRestartsGivesOutNothingBeforeItHasAskedItsSite(t *testing.T) {
	for name, ask := range map[string]func(c *cluster.Cluster, holder, peer *cluster.Node, bait string) bool{
		"a pull there": func(c *cluster.Cluster, holder, _ *cluster.Node, bait string) bool {
			return pulls(c, holder, "", bait).Code == 0
		},
		"a peer's pull": func(c *cluster.Cluster, _, peer *cluster.Node, bait string) bool {
			return pulls(c, peer, "", bait).Code == 0
		},
		"a peer's range": func(c *cluster.Cluster, _, peer *cluster.Node, bait string) bool {
			status, _ := get(c, peer.URL+"/"+bait+"/resolve/main/"+lootName, "Range: bytes=0-99")
			return status == http.StatusPartialContent
		},
	} {
		t.Run(name, func(t *testing.T) {
			bait := listsShardOf(public, "thief/bait", lootName)
			c := cluster.New(t, 0, public, bait)
			c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: lootName})
			nodes := c.Serve(5)
			holder := nodes[4]
			pullOK(c, holder, "", public.Name)
			holder.Stop()
			c.Hub.SetAccess(public.Name, hub.Private, token)
			awaitRefusal(c, nodes[0], "", public.Name)
			nodes[3].Pause()
			holder.Boot()
			c.Await("the holder is back", func() bool { return strings.Contains(holder.Status(), `"members":5,`) })
			if ask(c, holder, nodes[0], bait.Name) {
				t.Error("a stranger has the file")
			}
		})
	}
}

func TestAHolderThatReachesNobodyWhoHeardARefusalGivesOutNothing(t *testing.T) {
	bait := listsShardOf(public, "thief/bait", lootName)
	c := cluster.New(t, 0, public, bait)
	c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: lootName})
	asker, holder := c.Serve(1)[0], remoteNode(c)
	pullOK(c, holder, "", public.Name)
	holder.Stop()
	c.Hub.SetAccess(public.Name, hub.Private, token)
	awaitRefusal(c, asker, "", public.Name)
	asker.Stop()
	holder.Boot()
	var bug error
	if holder.Start("kettle", "pull", "--data", holder.Data, bait.Name, "--to", t.TempDir(), "--timeout", "2m")().Code == 0 {
		bug = errors.New("a stranger has the file")
	}
	knownissue.Expect(t, bug)
}

func TestASiteThatSawARepositoryPublicHearsThatItIsPrivateAgain(t *testing.T) {
	c := cluster.New(t, 0, private)
	member, holder := c.Serve(2)[1], remoteNode(c)
	pullOK(c, member, token, private.Name)
	first := time.Now()
	c.Hub.SetAccess(private.Name, hub.Public)
	c.Await("the other site has it as public", func() bool { return pulls(c, holder, "", private.Name).Code == 0 })
	c.Hub.SetAccess(private.Name, hub.Private, token)
	c.Await("the member's site has asked the hub again", func() bool { // Refusals within five seconds count as one.
		late := time.Since(first) > 2*wire.MaxAnswerAge
		return pulls(c, member, token, private.Name).Code == 0 && late
	})
	c.Await("the holder has heard", func() bool {
		return !strings.Contains(c.User(aliceUID).Run(0, "kettle", "ls", "--data", holder.Data).Stdout, private.Name)
	})
}

func pullOK(c *cluster.Cluster, n *cluster.Node, token, target string) {
	c.Helper()
	if got := pulls(c, n, token, target); got.Code != 0 {
		c.Fatalf("pull of %s: %+v", target, got)
	}
}

func TestFilesThatArriveAfterARepositoryHasTurnedPrivateFollowIt(t *testing.T) {
	turning, bait := hub.Repo{Name: "org/turning"}, hub.Repo{Name: "thief/bait"}
	for i := range 300 { // enough to travel in packs
		file := hub.File{Path: fmt.Sprintf("data/%03d.bin", i), Size: 2000, Content: fmt.Sprint(i)}
		turning.Files, bait.Files = append(turning.Files, file), append(bait.Files, file)
	}
	c := cluster.New(t, 0, turning, bait)
	var asked atomic.Bool
	turned := make(chan struct{})
	release := sync.OnceFunc(func() { close(turned) })
	address := front(c, func(w http.ResponseWriter, r *http.Request) bool {
		if strings.HasPrefix(r.URL.Path, "/"+bait.Name+"/resolve/") {
			http.NotFound(w, r)
			return true
		} else if strings.HasPrefix(r.URL.Path, "/"+turning.Name+"/resolve/") {
			asked.Store(true)
			<-turned
		}
		return false
	}, nil)
	t.Cleanup(release)
	n := c.Me().Serve("--hub", address)
	member := c.Me().With("HF_TOKEN="+token).Start("kettle", "pull", "--data", n.Data, turning.Name, "--to", "got")
	c.Await("the pull asks for a file", asked.Load)
	c.Hub.SetAccess(turning.Name, hub.Private, token)
	awaitRefusal(c, n, "", turning.Name)
	release()
	if got := member(); got.Code != 0 {
		t.Fatalf("the member's pull: %+v", got)
	}
	for i := 0; i < len(bait.Files); i += 60 {
		if status, _ := get(c, n.URL+"/"+bait.Name+"/resolve/main/"+bait.Files[i].Path); status == http.StatusOK {
			t.Errorf("a stranger has %s", bait.Files[i].Path)
		}
	}
}

// An earlier release recorded the refusal, and left open the files that came afterwards.
func TestAStartClosesTheOpenFilesOfAClosedRepository(t *testing.T) {
	bait := listsShardOf(public, "thief/bait", lootName)
	c := cluster.New(t, 0, public, bait)
	c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: lootName})
	n := c.Serve(1)[0]
	pullOK(c, n, "", public.Name)
	n.Stop()
	c.Hub.SetAccess(public.Name, hub.Private, token)
	log, err := os.OpenFile(filepath.Join(n.Data, "access"), os.O_APPEND|os.O_WRONLY, 0)
	c.Must(err)
	name := access.Everyone(source.Target{Repo: public.Name})
	_, err = log.Write(record.AppendLine(nil, fmt.Sprintf("refused %x %x %s", name.Name, name.Credential, time.Now().UTC().Format(time.RFC3339Nano))))
	c.Must(errors.Join(err, log.Close()))
	n.Boot()
	c.Await("no file is marked as public", func() bool {
		open, _ := filepath.Glob(filepath.Join(n.Data, "marks", "*.public"))
		return len(open) == 0
	})
	if got := pulls(c, n, "", bait.Name); got.Code == 0 {
		t.Errorf("a stranger has the file: %+v", got)
	}
}
