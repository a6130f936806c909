package s3

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAnObjectThatIsGoneHoldsUpOnlyThoseWhoChooseIt(t *testing.T) {
	s, parts := &store{pageSize: 1000, objects: map[string]string{"run/a": "1", "run/tmp/0": "x"}}, 0
	s.after = func(*http.Request) {
		delete(s.objects, fmt.Sprint("run/tmp/", parts))
		parts++
		s.objects[fmt.Sprint("run/tmp/", parts)] = "x"
	}
	server := httptest.NewServer(s)
	defer server.Close()
	l, err := newClient(t).Lookup(t.Context(), source.Target{URL: "s3://b/run/"}, tokenOf(account{Endpoint: server.URL}), nil)
	if err != nil || len(l.Files) != 1 || l.Refuse(source.Filter{Exclude: []string{"tmp/"}}) != nil || l.Refuse(source.Filter{}) == nil {
		t.Errorf("got %+v, %v", l, err)
	}
}

func TestAListThatGoesRoundEndsAtOnce(t *testing.T) {
	var pages atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !r.URL.Query().Has("list-type") {
			return
		}
		fmt.Fprintf(w, "<ListBucketResult><IsTruncated>true</IsTruncated><NextContinuationToken>%d</NextContinuationToken></ListBucketResult>", pages.Add(1)%2)
	}))
	defer server.Close()
	_, err := newClient(t).Lookup(t.Context(), source.Target{URL: "s3://b/run/"}, tokenOf(account{Endpoint: server.URL}), nil)
	if pages.Load() != 3 || !strings.Contains(fmt.Sprint(err), "continuation token") {
		t.Errorf("after %d pages: %v", pages.Load(), err)
	}
}

func TestAPrefixThatIsAlwaysWrittenToGivesOnlyAFolderThatOnceWas(t *testing.T) {
	for name, c := range map[string]struct {
		keys    []string // # stands for a new number
		mayWait bool
	}{
		"one log": {[]string{"a"}, false}, "two logs": {[]string{"a", "z"}, true},
		"growth at the end": {[]string{"z#"}, false}, "growth at the start": {[]string{"a#"}, true}, "growth at both": {[]string{"a#", "z#"}, true},
	} {
		for seed := range uint64(10) {
			random := rand.New(rand.NewPCG(seed, 0))
			s := &store{pageSize: 8, objects: map[string]string{"run/a": "", "run/z": ""}}
			for i := range 20 {
				s.objects[fmt.Sprint("run/m", i)] = "1"
			}
			var states []map[string]string
			s.after = func(r *http.Request) {
				if r.Method == http.MethodHead && strings.Contains(c.keys[0], "#") { // Otherwise it would outgrow any lookup.
					return
				}
				for _, i := range random.Perm(len(c.keys)) {
					number := fmt.Sprintf("%05d", len(states))
					s.objects["run/"+strings.Replace(c.keys[i], "#", number, 1)] = number
				}
				state := map[string]string{}
				for key, content := range s.objects {
					state[strings.TrimPrefix(key, "run/")] = etagOf(content)
				}
				states = append(states, state)
			}
			got, err := s.lookUp(t, "s3://b/run/")
			if err != nil && !c.mayWait || err == nil && !slices.ContainsFunc(states, func(s map[string]string) bool { return maps.Equal(s, got) }) {
				t.Errorf("with %s and the seed %d, got %d files (%v)", name, seed, len(got), err)
			}
		}
	}
}

func TestGovCloudHasBucketsOfItsOwn(t *testing.T) {
	c, target := newClient(t), source.Target{URL: "s3://b/key"}
	in := func(region string) string { return tokenOf(account{Region: region}) }
	if east := c.Server(target, in("us-gov-east-1")); east == c.Server(target, in("us-east-1")) || east != c.Server(target, in("us-gov-west-1")) {
		t.Errorf("its server is %s", east)
	}
	owner, endpoint, _ := strings.Cut(c.Locator(target, in("us-gov-east-1")), "#")
	b, _ := c.bucket(target.URL, in("us-gov-east-1"), false)
	if probed := AddressIn(owner, endpoint); probed != "https://b.s3.us-gov-east-1.amazonaws.com" || b.objectURL("k") != "https://b.s3.amazonaws.com/k" {
		t.Errorf("others would probe %s, and keys are made of %s", probed, b.objectURL("k"))
	}
}
