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
)

func TestAnObjectInUnevenPartsIsHeldToThoseParts(t *testing.T) {
	t.Run("the first and last suggest that all are alike", func(t *testing.T) { pullUneven(t, 6000, 5000, 7000, 3000) })
	t.Run("they plainly differ", func(t *testing.T) { pullUneven(t, 3000, 5000, 6000, 7000) })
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
		damaged.Store(true)
		me.Run(8, "kettle", "pull", bucket+"/damaged.bin", "--to", t.TempDir())
	}
	file := filepath.Join(t.TempDir(), "added.bin")
	if err := os.WriteFile(file, content, 0o644); err != nil {
		t.Fatal(err)
	}
	me.Run(0, "kettle", "add", file, "--url", server.URL+"/public/added.bin")
}
