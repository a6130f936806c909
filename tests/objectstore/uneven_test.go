package objectstore

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAnObjectInUnevenPartsIsHeldToThoseParts(t *testing.T) {
	pullUneven(t, 6000, 5000, 7000, 3000) // The first and the last suggest that all are alike.
}

func TestAnObjectInPlainlyUnevenPartsIsHeldToThoseParts(t *testing.T) {
	pullUneven(t, 3000, 5000, 6000, 7000)
}

func pullUneven(t *testing.T, sizes ...int) {
	c := cluster.New(t, 0)
	var content, sums []byte
	for i, size := range sizes {
		part := bytes.Repeat([]byte{byte(i)}, size*100)
		sum := md5.Sum(part)
		content, sums = append(content, part...), append(sums, sum[:]...)
	}
	var damaged, damagedOnce atomic.Bool
	var refusals atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", fmt.Sprintf(`"%x-4"`, md5.Sum(sums)))
		w.Header().Set("X-Amz-Request-Id", "1")
		sent := bytes.Clone(content)
		if part, _ := strconv.Atoi(r.FormValue("partNumber")); part == 2 && refusals.Add(-1) >= 0 {
			w.WriteHeader(http.StatusInternalServerError)
			return
		} else if part > 0 {
			w.Header().Set("X-Amz-Mp-Parts-Count", "4")
			sent = sent[:sizes[part-1]*100]
		} else if start := r.Header.Get("Range"); damaged.Load() ||
			strings.HasPrefix(start, "bytes=0-") && start != "bytes=0-0" && damagedOnce.Swap(false) {
			sent[1000]++
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(sent))
	}))
	defer server.Close()
	me := c.Me().With("KETTLE_DATA="+c.Serve(1)[0].Data, "AWS_ENDPOINT_URL="+server.URL, "AWS_EC2_METADATA_DISABLED=true")
	for _, bucket := range []string{"s3://models", server.URL + "/public"} {
		damaged.Store(false)
		for _, name := range []string{"sound", "mended", "awaited"} {
			damagedOnce.Store(name == "mended")
			refusals.Store(map[string]int32{"awaited": 5}[name])
			if got, err := os.ReadFile(me.Run(0, "kettle", "pull", bucket+"/"+name, "--to", t.TempDir()).Stdout); !bytes.Equal(got, content) {
				t.Errorf("%s/%s gives other bytes (%v)", bucket, name, err)
			}
		}
		damaged.Store(true) // Every read has the same damage, so a made-up ETag would look just the same.
		if r := me.Run(2, "kettle", "pull", bucket+"/damaged.bin", "--to", t.TempDir()); !strings.Contains(r.Stderr, "cannot be checked") {
			t.Error(r.Stderr)
		}
	}
	file := filepath.Join(t.TempDir(), "added.bin")
	if err := os.WriteFile(file, content, 0o644); err != nil {
		t.Fatal(err)
	}
	me.Run(0, "kettle", "add", file, "--url", server.URL+"/public/added.bin")
}

func TestAHolderOfUnevenPartsIsNotBlamedForWhatItsStoreSays(t *testing.T) {
	sizes := []int{6000, 5000, 7000, 3000}
	var content, sums []byte
	for i, size := range sizes {
		part := bytes.Repeat([]byte{byte(i)}, size)
		sum := md5.Sum(part)
		content, sums = append(content, part...), append(sums, sum[:]...)
	}
	var changed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", fmt.Sprintf(`"%x-4"`, md5.Sum(sums)))
		w.Header().Set("X-Amz-Request-Id", "1")
		sent := content
		part, _ := strconv.Atoi(r.FormValue("partNumber"))
		if (part == 2 || part == 3) && changed.Load() { // No lookup asks for these.
			if strings.HasSuffix(r.URL.Path, "/removed") {
				http.NotFound(w, r)
				return
			}
			w.Header().Set("ETag", fmt.Sprintf(`"%x-4"`, md5.Sum(nil)))
			part = 5 - part
		}
		if part > 0 {
			w.Header().Set("X-Amz-Mp-Parts-Count", "4")
			sent = sent[:sizes[part-1]]
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(sent))
	}))
	defer server.Close()
	c := cluster.New(t, 0)
	nodes := c.Serve(2)
	on := func(n *cluster.Node) cluster.User {
		return c.Me().With("KETTLE_DATA="+n.Data, "AWS_ENDPOINT_URL="+server.URL, "AWS_EC2_METADATA_DISABLED=true")
	}
	for _, target := range []string{"s3://models/removed", server.URL + "/public/replaced"} {
		changed.Store(false)
		on(nodes[0]).Run(0, "kettle", "pull", target, "--to", t.TempDir())
		changed.Store(true)
		on(nodes[1]).Run(0, "kettle", "pull", target, "--to", t.TempDir(), "--timeout", "1m")
		if status := nodes[1].Status(); strings.Contains(status, "shunned") {
			t.Fatal(status)
		}
		changed.Store(false)
		on(nodes[1]).Run(0, "kettle", "pull", target, "--to", t.TempDir())
	}
}

func TestAPresignedObjectInPartsKeepsNoFlippedBit(t *testing.T) {
	for name, sizes := range map[string][]int{
		"the likeliest size": {5 << 20, 5 << 20, 1 << 20}, "another usual size": {6 << 20, 5 << 20}, "one part": {3 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			if reads := pullPresigned(t, sizes...); reads > 1 {
				t.Errorf("a sound object was read %d times", reads)
			}
		})
	}
}

func TestAPresignedObjectInUnevenPartsCostsOneCopy(t *testing.T) {
	var bug error
	if reads := pullPresigned(t, 5<<20+1, 5<<20+7, 1<<20); reads > 1 {
		bug = fmt.Errorf("a sound object was read %d times", reads)
	}
	knownissue.Expect(t, bug)
}

// pullPresigned pulls a sound object on two machines and after a restart, and returns how often that has read its start. It then pulls
// one whose first read has a wrong byte.
func pullPresigned(t *testing.T, sizes ...int) (reads int64) {
	site := cluster.New(t, 0)
	var content, sums []byte
	for i, size := range sizes {
		part := bytes.Repeat([]byte{byte(i)}, size)
		sum := md5.Sum(part)
		content, sums = append(content, part...), append(sums, sum[:]...)
	}
	var flip atomic.Bool
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", fmt.Sprintf(`"%x-%d"`, md5.Sum(sums), len(sizes)))
		w.Header().Set("X-Amz-Request-Id", "1")
		var first, last int64
		_, _ = fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last)
		sent := content
		if first == 0 && last > 1000 && flip.Swap(false) {
			sent = bytes.Clone(content)
			sent[1000]++
		}
		if first == 0 && last > 0 {
			asked.Add(1)
		}
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(sent))
	}))
	defer server.Close()
	nodes := site.Serve(2)
	pull := func(n *cluster.Node, object string) {
		url := server.URL + "/models/" + object + "?X-Amz-Credential=me&X-Amz-Signature=right"
		if got, err := os.ReadFile(n.Run(0, "kettle", "pull", "--data", n.Data, url, "--to", t.TempDir()).Stdout); !bytes.Equal(got, content) {
			t.Errorf("%s has other bytes (%v)", object, err)
		}
	}
	pull(nodes[0], "sound")
	pull(nodes[1], "sound")
	nodes[0].Restart()
	pull(nodes[0], "sound")
	reads = asked.Load()
	flip.Store(true)
	pull(nodes[0], "flipped")
	pull(nodes[1], "flipped")
	return reads
}

// The likeliest size for two parts of this file is 8 MiB.
func TestAFileInEvenPartsIsAddedThoughItsServerIgnoresPartNumbers(t *testing.T) {
	c := cluster.New(t, 0)
	part := bytes.Repeat([]byte{1}, 6<<20)
	content, sum := bytes.Repeat(part, 2), md5.Sum(part)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", fmt.Sprintf(`"%x-2"`, md5.Sum(bytes.Repeat(sum[:], 2))))
		w.Header().Set("X-Amz-Request-Id", "1")
		http.ServeContent(w, r, "", time.Unix(1e9, 0), bytes.NewReader(content))
	}))
	defer server.Close()
	file := filepath.Join(t.TempDir(), "added.bin")
	if err := os.WriteFile(file, content, 0o644); err != nil {
		t.Fatal(err)
	}
	me := c.Me().With("KETTLE_DATA=" + c.Serve(1)[0].Data)
	me.Run(0, "kettle", "add", file, "--url", server.URL+"/public/added.bin")
	if err := os.WriteFile(file, append([]byte{2}, content[1:]...), 0o644); err != nil {
		t.Fatal(err)
	}
	me.Run(8, "kettle", "add", file, "--url", server.URL+"/public/other.bin")
}
