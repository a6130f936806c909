package speed

import (
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"net/http"

	"golang.org/x/sync/errgroup"
)

// castagnoli is fast enough not to limit a download that it checks.
var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// download reads every shard under a URL over some connections, checks it, and keeps nothing. If there are fewer shards
// than connections, it asks for ranges.
func (r *release) download(ctx context.Context, url string, streams int) error {
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: streams}}
	defer client.CloseIdleConnections()
	var group errgroup.Group
	group.SetLimit(streams)
	parts := min(max(1, streams/len(r.names)), r.stripes())
	for _, name := range r.names {
		for part := range parts {
			first, end := part*r.stripes()/parts, (part+1)*r.stripes()/parts
			group.Go(func() error { return r.downloadStripes(ctx, client, url, name, first, end) })
		}
	}
	return group.Wait()
}

func (r *release) downloadStripes(ctx context.Context, client *http.Client, url, name string, first, end int) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/"+name, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", int64(first)*r.stripe, int64(end)*r.stripe-1))
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	buffer := make([]byte, min(r.stripe, 512<<10))
	for _, want := range r.checksums[name][first:end] {
		sum := crc32.New(castagnoli)
		if _, err := io.CopyBuffer(sum, io.LimitReader(response.Body, r.stripe), buffer); err != nil {
			return err
		}
		if sum.Sum32() != want {
			return fmt.Errorf("%s is wrong (%s)", request.URL, response.Status)
		}
	}
	return nil
}
