package httpclient

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

const never = 1000 * time.Hour

// served returns a client of a server in memory, which writes each response with respond. Its pause reports false once the
// client has hung up.
func served(t *testing.T, respond func(w io.Writer, pause func(time.Duration) bool)) (*Client, Request) {
	server := &url.URL{Scheme: "http", Host: "origin"}
	c := New(Config{Hub: server})
	t.Cleanup(c.Close)
	c.transport.Proxy = nil
	c.transport.DialContext = func(context.Context, string, string) (net.Conn, error) {
		ours, theirs := net.Pipe()
		go func() {
			defer theirs.Close()
			if _, err := http.ReadRequest(bufio.NewReader(theirs)); err != nil {
				return
			}
			respond(theirs, func(d time.Duration) bool {
				_ = theirs.SetReadDeadline(time.Now().Add(d))
				_, err := theirs.Read(make([]byte, 1))
				return err != io.EOF //nolint:errorlint // A pipe wraps nothing.
			})
		}()
		return ours, nil
	}
	return c, Request{URL: server}
}

func TestAServerGetsMoreTimeOnlyIfItIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		c, r := served(t, func(w io.Writer, pause func(time.Duration) bool) {
			if pause(time.Duration(delay.Load())) {
				_, _ = io.WriteString(w, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
			}
		})
		send := func() bool {
			resp, err := c.Send(t.Context(), r)
			if err == nil {
				Discard(resp)
			}
			return err == nil
		}
		wantQuickFailures := func() {
			delay.Store(int64(never))
			for range 20 {
				if began := time.Now(); send() || time.Since(began) > answerTimeout {
					t.Fatalf("a request to a server that hangs took %v", time.Since(began))
				}
			}
		}
		wantQuickFailures()

		delay.Store(int64(45 * time.Second))
		for tries := 0; !send(); tries++ {
			if tries == 20 {
				t.Fatal("a slow server never gets to answer")
			}
		}
		for range 20 {
			if !send() {
				t.Fatal("a server that has stayed slow was cut short")
			}
		}
		time.Sleep(2 * slowFor)
		wantQuickFailures()
	})
}

func TestABodyMayBeSlowButMayNotStallOrTrickle(t *testing.T) {
	const size = 3 << 20
	for name, c := range map[string]struct {
		step    int
		pause   time.Duration
		failsBy time.Duration
	}{
		"slow":     {step: 64 << 10, pause: 25 * time.Second},
		"stalled":  {step: 64 << 10, pause: never, failsBy: stallLimit + steadyBeat},
		"trickles": {step: 1, pause: 1500 * time.Millisecond, failsBy: 2 * strideLimit},
	} {
		synctest.Test(t, func(t *testing.T) {
			client, r := served(t, func(w io.Writer, pause func(time.Duration) bool) {
				_, err := fmt.Fprintf(w, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n", size)
				for sent := 0; err == nil && sent < size && pause(c.pause); sent += c.step {
					_, err = w.Write(make([]byte, c.step))
				}
			})
			resp, err := client.Send(t.Context(), r)
			if err != nil {
				t.Fatal(err)
			}
			began, body := time.Now(), Steady(r.Body(resp, size))
			defer body.Close()
			_, err = io.Copy(io.Discard, body)
			if took := time.Since(began); errcode.Is(err, errcode.Unavailable) != (c.failsBy > 0) || c.failsBy > 0 && took > c.failsBy {
				t.Errorf("%s: it ended after %v with %v", name, took, err)
			}
		})
	}
}

func TestOneTimeoutCostsNoOtherRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var requests atomic.Int32
		c, r := served(t, func(_ io.Writer, pause func(time.Duration) bool) {
			requests.Add(1)
			pause(never)
		})
		if resp, err := c.Send(t.Context(), r); err == nil {
			Discard(resp)
		}
		if time.Sleep(time.Minute); requests.Load() != 1 {
			t.Errorf("the server got %d requests", requests.Load())
		}
	})
}

func TestAPauseOfAServerDoesNotMakeItSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		resumes := time.Now().Add(35 * time.Second)
		c, r := served(t, func(w io.Writer, pause func(time.Duration) bool) {
			if pause(time.Until(resumes)) {
				_, _ = io.WriteString(w, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
			}
		})
		for time.Now().Before(resumes) {
			if resp, err := c.Send(t.Context(), r); err == nil {
				Discard(resp)
			}
		}
		if time.Sleep(time.Second); c.slow.known.Has(r.URL.Host) {
			t.Error("a request that is lost now would be awaited for minutes")
		}
	})
}

func TestATrickleIsNoProgress(t *testing.T) {
	var reports int
	ctx := WithProgress(t.Context(), func() { reports++ })
	_, _ = io.ReadAll(ReportProgress(ctx, iotest.OneByteReader(strings.NewReader(strings.Repeat(" ", 1000)))))
	if reports != 1 {
		t.Errorf("1,000 bytes made %d reports", reports)
	}
}

func TestAServerMayTakeAnyTimeToBegin(t *testing.T) {
	for _, delay := range []time.Duration{3 * time.Minute, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			c, r := served(t, func(w io.Writer, pause func(time.Duration) bool) {
				if pause(delay) {
					_, _ = io.WriteString(w, "HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")
				}
			})
			for began := time.Now(); time.Since(began) < 5*delay; {
				if resp, err := c.Send(t.Context(), r); err == nil {
					Discard(resp)
					return
				}
			}
			t.Errorf("a server that takes %s never gets to answer", delay)
		})
	}
}
