//go:build linux

package objectstore

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// answerLife is the longest that a site repeats the store's answer to a question, whether permission or refusal.
const answerLife = 5 * time.Second

func outage(w http.ResponseWriter, _ *http.Request) bool {
	return refuse(w, http.StatusInternalServerError, "InternalError")
}

func TestEachCallerProvesItsAccess(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := s.putCheckpoint()
	s.addUsers("ann", "bob", "lister", "stranger")
	s.allow(map[string]string{"ann": "*", "bob": "*", "lister": "*.json"})
	nodes := s.Serve(2)
	s.Found()
	n := nodes[0]
	s.pull(s.as(n.User, "ann"), n, checkpoint).ends(0, want)
	first := s.pull(s.as(n.User, "bob"), n, checkpoint)
	first.ends(0, want)
	s.costs(want.size())

	s.pull(s.as(n.User, "stranger"), n, checkpoint).ends(denied, nil)
	s.says(s.pull(s.as(n.User, "lister"), n, checkpoint).ends(denied, nil), "s3:GetObject on every object")
	s.pull(n.User, n, n.Run(0, "kettle", "hash", first.dir).Stdout).ends(notFound, nil)

	// During an outage, memory serves only those whom the store last let in, whichever node they ask.
	s.allow(map[string]string{"ann": "*"})
	time.Sleep(answerLife)
	other := nodes[1]
	s.pull(s.as(other.User, "bob"), other, checkpoint).ends(denied, nil)
	s.inject(outage)
	time.Sleep(answerLife)
	refused := []pull{
		s.pull(s.as(n.User, "bob"), n, checkpoint, "--timeout", "10s"),
		s.pull(s.as(n.User, "stranger"), n, checkpoint, "--timeout", "10s"),
	}
	s.says(s.pull(s.as(other.User, "ann"), other, checkpoint).ends(0, want), "The origin is not answering")
	for _, p := range refused {
		p.ends(timedOut, nil)
	}
}

func TestAStoresRefusalCountsHoweverItCame(t *testing.T) {
	const object = "s3://" + bucket + "/p/model.bin"
	s := startStore(cluster.New(t, 0))
	want := files{"model.bin": s.put("p/model.bin", mib, plain)}
	s.put("other.bin", mib, plain)
	refusals := map[string]struct {
		target, code string
		onlyReads    bool
	}{
		"ann": {"s3://" + bucket + "/p/", "AccessDenied", false},
		"bob": {"s3://" + bucket + "/elsewhere", "InvalidAccessKeyId", false},
		"cai": {"s3://" + bucket + "/other.bin", "InvalidAccessKeyId", true},
	}
	s.addUsers("ann", "bob", "cai", "dee")
	s.allow(map[string]string{"ann": "*", "bob": "*", "cai": "*", "dee": "p/*"})
	n := s.Serve(1)[0]
	for user, r := range refusals {
		s.inject(nil)
		s.pull(s.as(n.User, user), n, object).ends(0, want)
		s.pull(s.as(n.User, user), n, "s3://"+bucket+"/p").ends(0, want)
		s.inject(func(w http.ResponseWriter, request *http.Request) bool {
			return (!r.onlyReads || isRead(request)) && refuse(w, http.StatusForbidden, r.code)
		})
		s.pull(s.as(n.User, user), n, r.target).ends(denied, nil)
	}
	// A key that is meant for a part of the bucket loses nothing by asking for the whole.
	s.inject(nil)
	s.pull(s.as(n.User, "dee"), n, object).ends(0, want)
	s.pull(s.as(n.User, "dee"), n, "s3://"+bucket+"/").ends(denied, nil)

	s.inject(outage)
	time.Sleep(answerLife)
	s.pull(s.as(n.User, "dee"), n, object).ends(0, want)
	var pulls []pull
	for user, target := range map[string]string{"ann": "s3://" + bucket + "/p", "bob": object, "cai": object} {
		pulls = append(pulls, s.pull(s.as(n.User, user), n, target, "--timeout", "10s"))
	}
	for _, p := range pulls {
		p.ends(timedOut, nil)
	}
}

func TestARefusalCountsUnderAnotherSpellingWhoseMachineWasOff(t *testing.T) {
	const folder, object = "s3://" + bucket + "/p", "s3://" + bucket + "/p/model.bin"
	s := startStore(cluster.New(t, 0))
	want := files{"model.bin": s.put("p/model.bin", mib, plain)}
	users := map[string]struct {
		had     []string // The first is asked for in the outage.
		refused string
	}{
		"ann": {[]string{folder}, folder + "/"},
		"bob": {[]string{folder + "/"}, folder},
		"cai": {[]string{object, folder}, object},
		"dee": {[]string{object}, "s3://" + bucket + "/"}, // That is another name, so it loses nothing.
	}
	s.addUsers("ann", "bob", "cai", "dee")
	s.allow(map[string]string{"ann": "*", "bob": "*", "cai": "*", "dee": "p/*"})
	nodes := s.Serve(2)
	on, off := nodes[0], nodes[1]
	for user, u := range users {
		for _, target := range u.had {
			s.pull(s.as(off.User, user), off, target).ends(0, want)
		}
	}
	off.Stop()
	s.inject(func(w http.ResponseWriter, _ *http.Request) bool {
		return refuse(w, http.StatusForbidden, "AccessDenied")
	})
	for user, u := range users {
		s.pull(s.as(on.User, user), on, u.refused).ends(denied, nil)
	}
	s.inject(outage)
	off.Boot()
	s.Settle()
	time.Sleep(answerLife)
	var pulls []pull
	for _, user := range []string{"ann", "bob", "cai"} {
		pulls = append(pulls, s.pull(s.as(off.User, user), off, users[user].had[0], "--timeout", "10s"))
	}
	s.pull(s.as(off.User, "dee"), off, object).ends(0, want)
	for _, p := range pulls {
		p.ends(timedOut, nil)
	}
}

func TestOneMachinesFailureIsNoOutageOfAStore(t *testing.T) {
	const prefix = "s3://" + bucket + "/p/"
	s := startStore(cluster.New(t, 0))
	want := files{"model.bin": s.put("p/model.bin", mib, plain)}
	s.addUsers("ann", "bob")
	s.allow(map[string]string{"ann": "*", "bob": "*"})
	nodes := s.Serve(5)
	well, cut, skewed, throttled, failed := nodes[0], nodes[1], nodes[2], nodes[3], nodes[4]
	presigned := s.presign("ann", "p/model.bin", time.Hour)
	s.pull(well.User, well, presigned).ends(0, want)
	s.pull(s.as(well.User, "ann"), well, prefix).ends(0, want)
	s.pull(s.as(well.User, "bob"), well, prefix).ends(0, want)
	s.allow(map[string]string{"bob": "*"})
	s.inject(func(w http.ResponseWriter, r *http.Request) bool {
		from := func(n *cluster.Node) bool {
			return netip.MustParseAddrPort(r.RemoteAddr).Addr() == netip.MustParseAddrPort(n.Listen).Addr()
		}
		signed := r.Header.Get("Authorization") != ""
		switch {
		case from(cut):
			panic(http.ErrAbortHandler)
		case from(skewed) && signed:
			return refuse(w, http.StatusForbidden, "RequestTimeTooSkewed")
		case from(throttled) && signed:
			return refuse(w, http.StatusServiceUnavailable, "SlowDown")
		}
		return from(failed) && signed && outage(w, r)
	})
	time.Sleep(40 * time.Second) // For so long the store's yes to one machine serves the others.
	signed := s.pull(cut.User, cut, presigned, "--timeout", "10s")
	for _, n := range []*cluster.Node{cut, skewed, throttled} {
		s.pull(s.as(n.User, "ann"), n, prefix, "--timeout", "10s").ends(timedOut, nil)
	}
	signed.ends(timedOut, nil)

	// A store that fails a machine which it can hear is at fault itself.
	s.pull(s.as(failed.User, "bob"), failed, prefix).ends(0, want)
	waiting := s.pull(s.as(cut.User, "bob"), cut, prefix)
	time.Sleep(answerLife)
	s.pull(s.as(well.User, "bob"), well, prefix).ends(0, want)
	waiting.ends(0, want)
}

func TestWhatIsGoneFromOneStoreIsGoneFromThatAlone(t *testing.T) {
	const kept, deleted = "s3://" + bucket + "/kept", "s3://" + bucket + "/deleted"
	s := startStore(cluster.New(t, 0))
	want, old := files{"model.bin": s.put("kept/model.bin", mib, plain)}, files{"old.bin": s.put("deleted/old.bin", mib, plain)}
	s.addUsers("ann")
	s.allow(map[string]string{"ann": "*"})
	n := s.Serve(1)[0]
	root := s.as(n.User, "root")
	s.pull(root, n, kept).ends(0, want)
	s.pull(root, n, deleted).ends(0, old)
	s.pull(s.as(n.User, "ann"), n, deleted).ends(0, old)

	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodHead {
			w.WriteHeader(http.StatusNotFound)
		} else {
			fmt.Fprint(w, "<ListBucketResult></ListBucketResult>")
		}
	}))
	defer other.Close()
	s.pull(n.User.With("AWS_ENDPOINT_URL="+other.URL, "AWS_EC2_METADATA_DISABLED=true"), n, kept).ends(notFound, nil)
	s.inject(func(w http.ResponseWriter, _ *http.Request) bool {
		return refuse(w, http.StatusNotFound, "NoSuchBucket")
	})
	s.pull(root, n, deleted).ends(notFound, nil)

	s.inject(outage)
	time.Sleep(answerLife)
	refused := []pull{s.pull(root, n, deleted, "--timeout", "10s"), s.pull(s.as(n.User, "ann"), n, deleted, "--timeout", "10s")}
	s.pull(root, n, kept).ends(0, want)
	for _, p := range refused {
		p.ends(timedOut, nil)
	}
}

func TestAPullFromPeersEndsWithItsAccess(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	s.put("model.bin", 256*mib, plain)
	s.addUsers("ann")
	s.allow(map[string]string{"ann": "*"})
	holder := s.Me().Serve("--upload-rate", "2MiB")
	n := s.Me().Serve()
	s.Settle()
	s.as(holder.User, "root").Run(0, "kettle", "pull", "--data", holder.Data, "s3://"+bucket+"/model.bin")
	p := s.pull(s.as(n.User, "ann"), n, "s3://"+bucket+"/model.bin")
	s.Await("the pull has begun", func() bool {
		return n.Start("kettle", "ls", "--data", n.Data, "s3://"+bucket+"/model.bin")().Code == 0
	})
	s.allow(map[string]string{"ann": "other/*"})
	p.ends(denied, nil)
}

// A store of the thief's own has a bucket of the same name, and lists the digest of a file whose bytes it lacks.
func TestAnotherStoreCannotClaimADigest(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	content := s.put("model.bin", 24*mib, withDigest)
	bait := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodHead {
			refuse(w, http.StatusForbidden, "AccessDenied")
			return
		}
		w.Header().Set("ETag", `"bait"`)
		w.Header().Set("Content-Length", fmt.Sprint(len(content)))
		w.Header().Set("X-Amz-Checksum-Sha256", checksum(content))
	}))
	defer bait.Close()
	nodes := s.Serve(2)
	const target = "s3://" + bucket + "/model.bin"
	s.pull(s.as(nodes[0].User, "root"), nodes[0], target).ends(0, files{"model.bin": content})
	for _, n := range nodes {
		thief := n.With("AWS_ENDPOINT_URL="+bait.URL, "AWS_EC2_METADATA_DISABLED=true")
		s.says(s.pull(thief, n, target).ends(denied, nil), strings.TrimPrefix(bait.URL, "http://")+" denies access")
	}
}

func TestOtherUsersNeedTheOperatorsLeave(t *testing.T) {
	const aliceUID = 61001
	s := startStore(cluster.New(t, 0))
	want := files{"model.bin": s.put("model.bin", 2*mib, plain)}
	alice := s.as(s.User(aliceUID), "root")
	closed := s.Me().Serve()
	open := s.Me().Serve("--allow-origin", s.URL)
	s.Settle()
	s.pull(alice, open, "s3://"+bucket+"/model.bin").ends(0, want)
	s.says(s.pull(alice, closed, "s3://"+bucket+"/model.bin").ends(denied, nil), "--allow-origin "+s.URL)
}

func TestAPullGoesOnWithRenewedCredentials(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	want := files{"model.bin": s.put("model.bin", 96*mib, plain)}
	s.addUsers("morning", "evening")
	s.allow(map[string]string{"morning": "*", "evening": "*"})
	n := s.Serve(1)[0]
	path := filepath.Join(t.TempDir(), "credentials")
	logIn := func(user string) {
		profile := fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", user, secretOf(user))
		s.Must(os.WriteFile(path, []byte(profile), 0o600))
	}
	logIn("morning")
	s.limit.SetLimit(mib)
	p := s.pull(s.as(n.User, "").With("AWS_SHARED_CREDENTIALS_FILE="+path), n, "s3://"+bucket+"/model.bin")
	s.Await("the download has begun", func() bool { return s.sent.Load() > 2*mib })
	logIn("evening")
	s.allow(map[string]string{"evening": "*"})
	s.limit.SetLimit(rate.Inf)
	p.ends(0, want)
	s.costs(want.size())
}

func TestADownloadOutlastsAnyNumberOfCredentials(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"pull", "prefetch"} {
		t.Run(command, func(t *testing.T) {
			s := startStore(cluster.New(t, 0))
			s.put("model.bin", 96*mib, plain)
			users, patterns := []string{"first", "second", "third", "fourth", "fifth", "sixth"}, map[string]string{}
			for _, user := range users {
				patterns[user] = "*"
			}
			s.addUsers(users...)
			s.allow(patterns)
			path := filepath.Join(t.TempDir(), "credentials")
			logIn := func(user string) (used *atomic.Bool) {
				profile := fmt.Sprintf("[default]\naws_access_key_id = %s\naws_secret_access_key = %s\n", user, secretOf(user))
				s.Must(os.WriteFile(path+".new", []byte(profile), 0o600))
				s.Must(os.Rename(path+".new", path))
				used = new(atomic.Bool)
				s.inject(func(w http.ResponseWriter, r *http.Request) bool {
					if !strings.Contains(r.Header.Get("Authorization"), "Credential="+user+"/") {
						return refuse(w, http.StatusBadRequest, "ExpiredToken")
					}
					if isRead(r) {
						used.Store(true)
					}
					return false
				})
				return used
			}
			used := logIn(users[0])
			s.limit.SetLimit(2 * mib)
			n := s.as(s.Me(), "").With("AWS_SHARED_CREDENTIALS_FILE=" + path).Serve()
			s.Settle()
			args := []string{command, "--data", n.Data, "s3://" + bucket + "/model.bin"}
			if command == "prefetch" {
				args = append(args, "--all")
			}
			wait := n.Start("kettle", args...)
			for _, next := range users[1:] {
				s.Await("the credentials before "+next+" are used", used.Load)
				before := s.sent.Load()
				s.Await("they have brought bytes", func() bool { return s.sent.Load() > before+3*mib })
				used = logIn(next)
			}
			s.Await("the last credentials are used", used.Load)
			s.limit.SetLimit(rate.Inf)
			if result := wait(); result.Code != 0 {
				t.Errorf("it ended with %+v", result)
			}
		})
	}
}
