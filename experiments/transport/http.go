//go:build linux

package main

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
)

func sendHTTP(listener net.Listener, src source) {
	buffers := sync.Pool{New: func() any { return new(make([]byte, *frame)) }}
	check(http.Serve(tls.NewListener(listener, tlsConfig()), http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var first, last int64
		must(fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-%d", &first, &last))
		w.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, *size))
		w.Header().Set("Content-Length", strconv.FormatInt(last+1-first, 10))
		w.Header().Set("Content-Type", "application/octet-stream")
		w.WriteHeader(http.StatusPartialContent)
		buf := buffers.Get().(*[]byte)
		defer buffers.Put(buf)
		for off := first; off <= last; off += int64(*frame) {
			must(w.Write(src(*buf, off)))
		}
	})))
}

func receiveHTTP(addr string, dst sink) {
	client := http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig(), MaxIdleConnsPerHost: *connections}}
	var next atomic.Int64
	var workers sync.WaitGroup
	for range *connections {
		workers.Go(func() {
			buf := make([]byte, *frame)
			for end := next.Add(*piece); end <= *size; end = next.Add(*piece) {
				request := must(http.NewRequest(http.MethodGet, "https://"+addr, nil))
				request.Header.Set("Range", fmt.Sprintf("bytes=%d-%d", end-*piece, end-1))
				body := must(client.Do(request)).Body
				for off := end - *piece; off < end; off += int64(len(buf)) {
					must(io.ReadFull(body, buf))
					dst(buf, off)
				}
				body.Close()
			}
		})
	}
	workers.Wait()
}
