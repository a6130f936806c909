package objectstore

import (
	"bytes"
	"crypto/md5"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnObjectInUnevenPartsIsHeldToThoseParts(t *testing.T) {
	c := cluster.New(t, 0)
	var content, sums []byte
	sizes := []int{6000, 5000, 7000, 3000} // The first and the last suggest that all are alike.
	for i, size := range sizes {
		part := bytes.Repeat([]byte{byte(i)}, size*100)
		sum := md5.Sum(part)
		content, sums = append(content, part...), append(sums, sum[:]...)
	}
	var damaged atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", fmt.Sprintf(`"%x-4"`, md5.Sum(sums)))
		w.Header().Set("X-Amz-Request-Id", "1")
		sent := bytes.Clone(content)
		if part, _ := strconv.Atoi(r.FormValue("partNumber")); part > 0 {
			w.Header().Set("X-Amz-Mp-Parts-Count", "4")
			sent = sent[:sizes[part-1]*100]
		} else if damaged.Load() {
			sent[1000]++
		}
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(sent))
	}))
	defer server.Close()
	me := c.Me().With("KETTLE_DATA="+c.Serve(1)[0].Data, "AWS_ENDPOINT_URL="+server.URL, "AWS_EC2_METADATA_DISABLED=true")
	for _, bucket := range []string{"s3://models", server.URL + "/public"} {
		damaged.Store(false)
		if got, err := os.ReadFile(me.Run(0, "kettle", "pull", bucket+"/sound.bin", "--to", t.TempDir()).Stdout); !bytes.Equal(got, content) {
			t.Errorf("%s gives other bytes (%v)", bucket, err)
		}
		damaged.Store(true)
		me.Run(8, "kettle", "pull", bucket+"/damaged.bin", "--to", t.TempDir())
	}
}
