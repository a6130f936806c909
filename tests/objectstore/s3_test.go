//go:build linux

package objectstore

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

const checkpoint = "s3://" + bucket + "/run/step-1"

// putCheckpoint uploads a folder that has an object of every kind, and two neighbours that are no part of it.
func (s *store) putCheckpoint() files {
	s.put("run/step-10/config.json", 10, plain)
	s.put("run/step-1/folder/", 0, plain)
	return files{
		"config.json":          s.put("run/step-1/config.json", 700, withDigest),
		"empty":                s.put("run/step-1/empty", 0, plain),
		"odd/50% é+#1?.txt":    s.put("run/step-1/odd/50% é+#1?.txt", 5000, compressed),
		"model-1.safetensors":  s.put("run/step-1/model-1.safetensors", 24*mib, withDigest),
		"model-2.safetensors":  s.put("run/step-1/model-2.safetensors", 24*mib, inParts),
		"optimizer/state-0.pt": s.put("run/step-1/optimizer/state-0.pt", 16*mib, plain),
	}
}

// pullEverywhere starts a pull on every node, with the store's root key.
func (s *store) pullEverywhere(target string) (pulls []pull) {
	for _, n := range s.Nodes {
		pulls = append(pulls, s.pull(s.as(n.User, "root"), n, target))
	}
	return pulls
}

func TestASiteTakesOneCopyOfAPrefix(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := s.putCheckpoint()
	users := []string{"ann", "bob", "cai", "dee", "eve"}
	s.addUsers(users...)
	s.allow(map[string]string{"ann": "*", "bob": "*", "cai": "*", "dee": "*", "eve": "*"})
	var pulls []pull
	for i, n := range s.Serve(len(users)) {
		pulls = append(pulls, s.pull(s.as(n.User, users[i]), n, checkpoint+strings.Repeat("/", i%2)))
	}
	for _, p := range pulls {
		output := p.ends(0, want)
		s.says(output, "The store has no SHA-256 for 3 of the 6 files, such as model-2.safetensors")
		s.says(output, "with no digest to check it against")
	}
	s.costs(want.size())
	for i, n := range s.Nodes {
		s.keepsSecret(n, secretOf(users[i]))
		if n.Remembers(secretOf(users[(i+1)%len(users)])) {
			t.Errorf("%s has another machine's secret key in its memory", n.Listen)
		}
	}
}

func TestObjectsAndOtherCommands(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := s.putCheckpoint()
	n := s.Serve(1)[0]
	root := s.as(n.User, "root")
	const name = "model-1.safetensors"
	s.says(s.pull(root, n, checkpoint+"/"+name).ends(0, files{name: want[name]}), "Verified 1 file")
	s.pull(root, n, checkpoint, "--include", "*.json").ends(0, files{"config.json": want["config.json"]})
	// A folder whose one object has the folder's name must not be taken for that object.
	twice := files{"x": s.put("x/x", 100, plain)}
	s.pull(root, n, "s3://"+bucket+"/x").ends(0, twice)

	s.says(n.Run(0, "kettle", "ls", "--data", n.Data).Stdout, checkpoint)
	n.Run(0, "kettle", "pin", "--data", n.Data, checkpoint+"/")
	n.Run(invalid, "kettle", "rm", "--data", n.Data, checkpoint)
	n.Run(0, "kettle", "unpin", "--data", n.Data, checkpoint)
	n.Run(0, "kettle", "rm", "--data", n.Data, checkpoint)

	s.says(s.pull(root, n, "s3://"+bucket+"/run/step").ends(notFound, nil), "none under that prefix")
	s.says(s.pull(root, n, "s3://absent/run").ends(notFound, nil), "no such bucket")
	s.says(s.pull(s.as(n.User, ""), n, checkpoint).ends(denied, nil), "no AWS credentials were found")
	s.says(s.pull(s.as(n.User, "nobody"), n, checkpoint).ends(denied, nil), "check the AWS credentials")
	s.put("unsafe/.git/config", 1, plain)
	s.says(s.pull(root, n, "s3://"+bucket+"/unsafe").ends(invalid, nil), "cannot all be names of files")
	fit := files{"w.bin": s.put("unsafe/w.bin", 9, plain)}
	s.says(s.pull(root, n, "s3://"+bucket+"/unsafe").ends(invalid, nil), "cannot all be names of files")
	s.pull(root, n, "s3://"+bucket+"/unsafe", "--exclude", ".git/").ends(0, fit)

	s.allow(map[string]string{"*": "x/*"})
	s.pull(s.as(n.User, ""), n, "s3://"+bucket+"/x/").ends(0, twice)
}

func TestPathAndRunTakeObjects(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := s.putCheckpoint()
	n := s.Serve(1)[0]
	root := s.as(n.User, "root")
	s.says(root.Run(0, "kettle", "pull", "--data", n.Data, checkpoint, "--dry-run").Stdout, "optimizer/state-0.pt")
	s.holds(root.Run(0, "kettle", "path", "--data", n.Data, checkpoint).Stdout, want)
	s.as(n.User, "").Run(denied, "kettle", "path", "--data", n.Data, checkpoint)
	for _, target := range []string{checkpoint, s.presign("root", "run/step-1/config.json", time.Hour)} {
		const script = `env; sha256sum "$KETTLE_PATH/config.json"`
		job := root.Run(0, "kettle", "run", "--data", n.Data, target, "--", "sh", "-c", script)
		s.says(job.Stdout, fmt.Sprintf("%x", sha256.Sum256(want["config.json"])))
		if strings.Contains(job.Stdout+job.Stderr, "X-Amz") {
			t.Errorf("a job was shown its signature:\n%s\n%s", job.Stdout, job.Stderr)
		}
	}
	s.costs(want.size())
	n.Run(0, "kettle", "unhold", "--data", n.Data, checkpoint)
}

func TestAPrefixOfManyPages(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := files{}
	for i := range 7 {
		key := fmt.Sprint("data/part ", i)
		want[key] = s.put(key, 100+i, withDigest)
	}
	// The relay cannot change a signed request, so the bucket is open and the pages are shortened on the way.
	s.allow(map[string]string{"*": "*"})
	var pages atomic.Int32
	s.inject(func(_ http.ResponseWriter, r *http.Request) bool {
		if r.URL.Query().Has("list-type") {
			r.URL.RawQuery += "&max-keys=2"
			pages.Add(1)
		}
		return false
	})
	n := s.Serve(1)[0]
	s.pull(s.as(n.User, ""), n, "s3://"+bucket).ends(0, want)
	if pages.Load() < 4 {
		t.Errorf("the list came in %d pages", pages.Load())
	}
}

func TestPrefetchUsesEachDaemonsCredentials(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := s.putCheckpoint()
	for range 3 {
		s.as(s.Me(), "root").Serve()
	}
	s.Settle()
	data := s.Nodes[1].Data
	output := s.Me().Run(0, "kettle", "prefetch", "--data", data, "--all", "--expect", "3", checkpoint).Stderr
	s.says(output, "Prefetching "+checkpoint)
	s.says(output, "no SHA-256 for 3 of the 6 files")
	s.costs(want.size())
	s.inject(func(w http.ResponseWriter, r *http.Request) bool {
		return isRead(r) && refuse(w, http.StatusInternalServerError, "InternalError")
	})
	for _, n := range s.Nodes {
		s.says(s.pull(n.User, n, checkpoint).ends(0, want), "nothing to download")
	}

	s.as(s.Me(), "").Serve()
	s.Settle()
	output = s.Me().Run(1, "kettle", "prefetch", "--data", data, "--all", checkpoint).Stderr
	s.says(output, "no AWS credentials were found")
}

func TestPrefetchFollowsAPrefix(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	s.put("latest/model.bin", mib, plain)
	n := s.as(s.Me(), "root").Serve()
	follow := n.Command("kettle", "prefetch", "--data", n.Data, "--all", "--follow", "--interval", "200ms",
		"s3://"+bucket+"/latest")
	s.Must(follow.Start())
	t.Cleanup(func() { _ = follow.Wait() })
	s.Await("the first version has come", func() bool { return s.sent.Load() >= mib })
	s.put("latest/model.bin", 2*mib, plain)
	s.Await("the second version has come", func() bool { return s.sent.Load() >= 3*mib })
}

func TestAChangedObjectNeverGivesAMixedFile(t *testing.T) {
	for name, test := range map[string]struct {
		upload         upload
		ignoresIfMatch bool
	}{
		"with a digest":    {upload: withDigest},
		"without one":      {upload: plain},
		"If-Match ignored": {upload: plain, ignoresIfMatch: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := startStore(cluster.New(t, 0))
			want := files{"config.json": s.put("run/config.json", 100, plain)}
			s.put("run/model.bin", 96*mib, test.upload)
			s.allow(map[string]string{"*": "*"})
			s.inject(func(_ http.ResponseWriter, r *http.Request) bool {
				if test.ignoresIfMatch {
					r.Header.Del("If-Match")
					r.Header.Del("Authorization")
				}
				return false
			})
			s.Serve(3)
			s.limit.SetLimit(mib)
			pulls := s.pullEverywhere("s3://" + bucket + "/run")
			s.Await("the download has begun", func() bool { return s.sent.Load() > 2*mib })
			want["model.bin"] = s.put("run/model.bin", 96*mib, test.upload)
			want["config.json"] = s.put("run/config.json", 100, plain)
			s.limit.SetLimit(rate.Inf)
			for _, p := range pulls {
				s.says(p.ends(0, want), "The origin has a new version")
			}
		})
	}
}

// cutter ends a response after some bytes.
type cutter struct {
	http.ResponseWriter
	left int
}

func (c *cutter) Write(p []byte) (int, error) {
	if c.left -= len(p); c.left < 0 {
		panic(http.ErrAbortHandler)
	}
	return c.ResponseWriter.Write(p)
}

func TestAFaultyStoreAndALostNodeCostOnlyTime(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := s.putCheckpoint()
	var requests atomic.Int32
	s.inject(func(w http.ResponseWriter, r *http.Request) bool {
		switch requests.Add(1) % 13 {
		case 2:
			return refuse(w, http.StatusServiceUnavailable, "SlowDown")
		case 5:
			return refuse(w, http.StatusInternalServerError, "InternalError")
		case 8:
			panic(http.ErrAbortHandler)
		case 11:
			s.relay.ServeHTTP(&cutter{w, 300 << 10}, r)
			return true
		}
		return false
	})
	nodes := s.Serve(4)
	s.limit.SetLimit(16 * mib)
	pulls := s.pullEverywhere(checkpoint)
	s.Await("a third has come", func() bool { return s.sent.Load() > int64(want.size()/3) })
	nodes[2].Kill()
	nodes[2].Boot()
	s.limit.SetLimit(rate.Inf)
	for i, p := range pulls {
		if i == 2 {
			_ = p.wait() // It may have found no daemon, and ended.
			p = s.pull(s.as(nodes[2].User, "root"), nodes[2], checkpoint)
		}
		p.ends(0, want)
	}
	s.costs(want.size())
}

// flipper damages the first byte of a response.
type flipper struct {
	http.ResponseWriter
	done bool
}

func (f *flipper) Write(p []byte) (int, error) {
	if !f.done && len(p) > 0 {
		p = append([]byte{p[0] ^ 1}, p[1:]...)
		f.done = true
	}
	return f.ResponseWriter.Write(p)
}

func TestTheStoresDigestCatchesDamage(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := files{"model.bin": s.put("model.bin", 24*mib, withDigest)}
	var reads atomic.Int32
	s.inject(func(w http.ResponseWriter, r *http.Request) bool {
		if !isRead(r) || r.Header.Get("If-Match") == "" || reads.Add(1) != 2 {
			return false
		}
		s.relay.ServeHTTP(&flipper{ResponseWriter: w}, r)
		return true
	})
	s.Serve(2)
	for _, p := range s.pullEverywhere("s3://" + bucket + "/model.bin") {
		p.ends(0, want)
	}
}

func TestTheStoresChecksumCatchesDamageToo(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := files{"model.bin": s.put("model.bin", 6*mib, plain), "other.bin": s.put("other.bin", 6*mib, plain)}
	var flips atomic.Int32
	s.inject(func(w http.ResponseWriter, r *http.Request) bool {
		if !isRead(r) || r.Header.Get("If-Match") == "" || flips.Add(-1) != 0 {
			return false
		}
		s.relay.ServeHTTP(&flipper{ResponseWriter: w}, r)
		return true
	})
	n := s.Serve(1)[0]
	for name, target := range map[string]string{
		"model.bin": "s3://" + bucket + "/model.bin", "other.bin": s.presign("root", "other.bin", time.Hour),
	} {
		flips.Store(1)
		s.pull(s.as(n.User, "root"), n, target).ends(0, files{name: want[name]})
		if flips.Load() > 0 {
			t.Errorf("nothing of %s was damaged", name)
		}
	}
}

func TestAStoreThatWorksIsNotTakenForTheHub(t *testing.T) {
	s := startStore(cluster.New(t, 0, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "a.bin", Size: 100}}}))
	want := files{"model.bin": s.put("model.bin", 24*mib, withDigest)}
	n := s.Serve(1)[0]
	s.Inject(hub.Fault{Kind: hub.Outage})
	s.pull(n.User, n, "org/model", "--timeout", "8s").ends(timedOut, nil)
	s.limit.SetLimit(8 * mib)
	output := s.pull(s.as(n.User, "root"), n, "s3://"+bucket+"/model.bin").ends(0, want)
	if strings.Contains(output, "little or nothing") {
		t.Errorf("the hub's outage was blamed on the store:\n%s", output)
	}
}

func TestPruneRemovesLeftoversThatHaveNoDigest(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	s.put("latest/old", 2*mib, plain)
	s.put("latest/edited", 100, plain)
	want := files{"same": s.put("latest/same", 100, plain), "edited": make([]byte, 100)}
	n := s.Serve(1)[0]
	root := s.as(n.User, "root")
	pull := func(flags ...string) cluster.Result {
		return root.Run(0, "kettle", append([]string{"pull", "--data", n.Data, "s3://" + bucket + "/latest", "--to", "got"}, flags...)...)
	}
	pull()
	s.Must(os.WriteFile(filepath.Join(root.Home, "got", "edited"), want["edited"], 0))
	// New versions that are not chosen make leftovers of the old ones.
	s.put("latest/old", 10, plain)
	s.put("latest/edited", 10, plain)
	result := pull("--prune", "--include", "same")
	s.says(result.Stderr, `have been modified: "edited".`)
	s.holds(result.Stdout, want)
}

func TestOnlyAPullThatChoosesThemWaitsForObjectsThatAreBeingAdded(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	weights := files{"a.bin": s.put("run/a.bin", 9, plain), "b.bin": s.put("run/b.bin", 9, plain)}
	s.allow(map[string]string{"*": "*"}) // The relay cannot shorten the pages of a signed request.
	var mu sync.Mutex
	all, writes := maps.Clone(weights), 1000
	s.inject(func(_ http.ResponseWriter, r *http.Request) bool {
		if query := r.URL.Query(); query.Has("list-type") {
			r.URL.RawQuery += "&max-keys=2"
			mu.Lock()
			defer mu.Unlock()
			if name := fmt.Sprint("log-", len(all)); writes > 0 && !query.Has("continuation-token") {
				all["0"+name], all[name] = s.put("run/0"+name, 9, plain), s.put("run/"+name, 9, plain) // on two pages
				writes--
			}
		}
		return false
	})
	n := s.Serve(1)[0]
	anyone, run := s.as(n.User, ""), "s3://"+bucket+"/run/"
	s.pull(anyone, n, run, "--include", "*.bin").ends(0, weights)
	mu.Lock()
	if writes == 0 {
		t.Error("the pull has waited for objects that it did not choose")
	}
	writes = 7 // more than one lookup outlasts
	mu.Unlock()
	s.pull(anyone, n, run).ends(0, all)
}

func TestASiteAsksOnceForTheSizesOfParts(t *testing.T) {
	const object = "s3://" + bucket + "/model.bin"
	var version, asked atomic.Int32
	// The store has two parts of this size, and then of twice that.
	content := func() (whole []byte, part int) { return make([]byte, 2*mib<<version.Load()), mib << version.Load() }
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		whole, part := content()
		sum := md5.Sum(whole[:part])
		w.Header().Set("ETag", fmt.Sprintf(`"%x-2"`, md5.Sum(append(sum[:], sum[:]...))))
		if w.Header().Set("X-Amz-Mp-Parts-Count", "2"); r.URL.Query().Has("partNumber") {
			asked.Add(1)
			whole = whole[:part]
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(whole))
	}))
	t.Cleanup(server.Close)
	s := &store{Cluster: cluster.New(t, 0), URL: server.URL}
	nodes := s.Serve(2)
	for i, want := range []int32{2, 2, 4} {
		version.Store(int32(i / 2))
		whole, _ := content()
		n := nodes[i%2]
		if s.pull(s.as(n.User, fmt.Sprint("role", i)), n, object).ends(0, files{"model.bin": whole}); asked.Load() != want {
			t.Errorf("after %d pulls, %d parts have been asked about", i+1, asked.Load())
		}
	}
}
