package node_test

import (
	"bytes"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
	"github.com/kettle-swarm/kettle/internal/wire"
)

var purposes = []wire.Purpose{wire.ForSite, wire.ForPieces, wire.ForRemote}

func wantHangUp(t *testing.T, c io.Reader) {
	t.Helper()
	if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
		t.Error("the node kept the link open")
	}
}

func cborArray(count int, item string) string {
	return string(binary.BigEndian.AppendUint32([]byte{0x9a}, uint32(count))) + strings.Repeat(item, count)
}

func TestGarbageGetsItsSenderBanned(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 2)
	_, key := s.content(weights.Path)
	noise := make([]byte, 1000)
	rand.NewChaCha8([32]byte{}).Read(noise)
	for name, garbage := range map[string][]byte{
		"noise":             frame(15, noise),
		"oversized":         header(15, wire.MaxMessage+1),
		"oversized request": header(43, mib),
		"endless array":     frame(15, append([]byte("\xa1\x01\x9f"), make([]byte, 1000)...)),
		"bottomless array":  frame(15, append([]byte("\xa1\x01"), bytes.Repeat([]byte{0x81}, 60000)...)),
		"empty items":       frame(51, []byte("\xa1\x03"+cborArray(8, "\xa1\x02"+cborArray(1<<18, "\xa0")))),
		"stray data":        frame(wire.DataFrame, noise),
		"piece past end":    encode(&wire.Request{Key: key, Index: 1 << 40}),
	} {
		for _, purpose := range purposes {
			for _, victim := range s.nodes {
				r := s.rogue()
				c := r.dial(victim, purpose)
				c.Write(garbage)
				wantHangUp(t, c)
				eventually(t, fmt.Sprintf("%s on purpose %d is banned", name, purpose), func() bool { return victim.bans(r) })

				again := r.dial(victim, wire.ForPieces)
				again.send(&wire.Bitfield{Key: key, Wants: true, Ask: true})
				wantHangUp(t, again)
			}
		}
	}
	pullTogether(s.nodes, model, 1)
}

func TestStrangersGetNothing(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 1)
	victim := s.nodes[0]
	heard := func(c conn) (kinds []string) {
		c.hear(func(_ conn, m wire.Message) { kinds = append(kinds, fmt.Sprintf("%T", m)) })
		return kinds
	}

	stranger := s.rogue()
	stranger.tls = must(auth.TLS(auth.NewKey(), s.key))
	for _, certificates := range [][]tls.Certificate{stranger.tls.Certificates, nil} {
		stranger.tls.Certificates = certificates
		c := stranger.dial(victim, wire.ForSite)
		c.send(&wire.CoordinatorInfo{Ask: true})
		if kinds := heard(c); len(kinds) > 0 {
			t.Errorf("a stranger was told %v", kinds)
		}
	}

	future := s.rogue()
	c, hello := future.connect(victim), future.hello(wire.ForSite)
	hello.Version++
	c.send(hello, &wire.CoordinatorInfo{Ask: true})
	if kinds := heard(c); len(kinds) > 1 {
		t.Errorf("a node of another version was told %v", kinds)
	}

	browser := must(net.Dial("tcp", victim.cfg.Listen.String()))
	defer browser.Close()
	browser.SetDeadline(time.Now().Add(patience))
	io.WriteString(browser, "GET / HTTP/1.1\r\n\r\n")
	wantHangUp(t, browser)

	for range 200 { // handshakes that begin and never end
		slow := must(net.Dial("tcp", victim.cfg.Listen.String()))
		defer slow.Close()
		slow.Write([]byte{22, 3, 1, 1})
	}
	s.add()
	pullTogether(s.nodes, model, 1)
}

// liveHeapDuring returns by how much the live heap grew, at most, while f ran.
func liveHeapDuring(f func()) (growth int64) {
	defer debug.SetGCPercent(debug.SetGCPercent(25))
	live := func() int64 {
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	runtime.GC()
	before, done := live(), make(chan struct{})
	go func() {
		defer close(done)
		f()
		runtime.GC()
	}()
	for {
		select {
		case <-done:
			return max(growth, live()-before)
		case <-time.After(5 * time.Millisecond):
			growth = max(growth, live()-before)
		}
	}
}

func hugeKey(i int) source.Key {
	key := source.Key{Kind: source.SHA256, Size: source.MaxSize}
	binary.BigEndian.PutUint64(key.Digest[:], uint64(i))
	return key
}

// chatter returns valid messages of every type. They differ with i, to fill any
// table that has no bound. A Goodbye or a Relay would cut the flood short.
func chatter(i int, held source.Key, from wire.Addr) []wire.Message {
	q := wire.Question{Target: source.Target{ID: hugeKey(i + 1).Digest}}
	listing := &source.Listing{Files: []source.Entry{{Path: "f", Key: hugeKey(i)}}}
	var messages []wire.Message
	for _, key := range []source.Key{held, hugeKey(i)} {
		lease := wire.Lease{ID: wire.LeaseID(i), Key: key, Count: 1}
		messages = append(messages,
			&wire.Bitfield{Key: key, Wants: true, Ask: true}, &wire.Have{Key: key}, &wire.Request{ID: uint32(i), Key: key},
			&wire.Cancel{ID: uint32(i)}, &wire.Refuse{ID: uint32(i)}, &wire.Complaint{Key: key}, &wire.Layer{Key: key},
			&wire.Decline{Key: key}, &wire.Poll{Keys: []source.Key{key, key}},
			&wire.SiteStatus{Files: []wire.Availability{{Key: key}}}, &lease, &wire.Revoke{ID: lease.ID}, &wire.Prove{Key: key},
			&wire.Introduce{Key: key, Peers: []wire.Addr{from}}, &wire.Notice{Key: key, Waiting: "no"},
			&wire.ReplicateBudget{Accounts: []wire.Account{{Key: key, Spent: 1}}},
		)
	}
	return append(messages,
		&wire.Hello{From: from}, &wire.CoordinatorInfo{Ask: true}, &wire.Heartbeat{Interval: time.Second},
		&wire.Report{
			Holdings: []wire.Holding{{Key: hugeKey(i), State: wire.Partial, Held: wire.Bits{1}}},
			Returns:  []wire.Return{{ID: wire.LeaseID(i)}},
		},
		&wire.Lookup{Question: q}, &wire.Answer{Question: q, Listing: listing}, &wire.Recall{Question: q}, &wire.Probe{},
		&wire.Memory{Question: q, Listing: listing}, &wire.Withdraw{}, &wire.ReplicateAck{Round: uint64(i)},
		&wire.Call{Request: wire.Body{Value: &wire.Surplus{Keys: []source.Key{held}}}}, &wire.Reply{}, &wire.Survey{}, &wire.Summary{Site: fmt.Sprint(i)},
		&wire.Order{ID: uint64(i + 1), Target: q.Target, Withdrawn: true}, &wire.JobStatus{Order: uint64(i), Site: fmt.Sprint(i)},
		&wire.JobPoll{Survey: true}, &wire.JobReport{Outlines: []wire.Outline{{ID: uint64(i)}}},
	)
}

// Each attack would take gigabytes from a node that kept what it was sent, or
// what it was asked for. They run alone, since the heap is the whole process's.
func TestFloodsCostBoundedMemory(t *testing.T) {
	const allowed = 256 * mib
	s := startSite(t, repo(weights, config), 2)
	victim := s.nodes[0]
	victim.pull(model, 2)
	_, key := s.content(weights.Path)
	// settle returns once the node has read all that was sent, or has hung up.
	settle := func(c conn) {
		c.Socket.CloseWrite()
		wantHangUp(t, c)
	}
	attacks := map[string]func(r *rogue){
		"every message on every link": func(r *rogue) {
			var links sync.WaitGroup
			for _, n := range s.nodes {
				for _, purpose := range purposes {
					c := r.dial(n, purpose)
					if purpose == wire.ForSite && n == victim {
						c.send(&wire.Join{Member: r.addr})
					}
					links.Go(func() { wantHangUp(t, c) })
					links.Go(func() {
						for i := 0; i < 300 && c.send(chatter(i, key, r.addr)...); i++ {
						}
						c.Socket.CloseWrite()
					})
				}
			}
			links.Wait()
		},
		"holdings of huge files": func(r *rogue) {
			report := &wire.Report{}
			for i := range 30_000 {
				report.Holdings = append(report.Holdings, wire.Holding{Key: hugeKey(i), State: wire.Partial, Want: wire.Want{Release: 1}})
			}
			c := r.dial(victim, wire.ForSite)
			c.send(&wire.Join{Member: r.addr}, report, &wire.Goodbye{})
			settle(c)
		},
		"accounts of huge files": func(r *rogue) {
			handover := &wire.ReplicateBudget{Term: 100}
			for i := range 30_000 {
				handover.Accounts = append(handover.Accounts, wire.Account{Key: hugeKey(i), Paid: wire.Bits{1}})
			}
			c := r.dial(victim, wire.ForSite)
			c.send(&wire.Join{Member: r.addr}, handover, &wire.Report{}, &wire.Goodbye{})
			settle(c)
		},
		"one huge file polled over and over": func(r *rogue) {
			member := r.join(&wire.Report{Holdings: []wire.Holding{{Key: hugeKey(0), State: wire.Sealed}}}, ignore)
			c := r.dial(victim, wire.ForRemote)
			c.send(&wire.Poll{Keys: slices.Repeat([]source.Key{hugeKey(0)}, 30_000)})
			settle(c)
			member.send(&wire.Goodbye{})
		},
		"asks and never reads": func(r *rogue) {
			c := r.dial(victim, wire.ForPieces)
			c.send(&wire.Bitfield{Key: key, Wants: true})
			for i := uint32(0); c.send(&wire.Request{ID: i, Key: key}, &wire.Layer{Key: key}); i++ {
			}
		},
		"a relay through a relay": func(r *rogue) {
			for _, n := range s.nodes {
				c := r.dial(n, wire.ForSite)
				c.send(slices.Repeat([]wire.Message{&wire.Relay{}}, 2000)...)
				c.send(&wire.Join{Member: r.addr}, &wire.Goodbye{})
				wantHangUp(t, c)
			}
		},
		"many large frames that never end": func(r *rogue) {
			unfinished := append(header(15, 9*mib), make([]byte, 8*mib)...)
			var links sync.WaitGroup
			for range 64 {
				c := r.dial(victim, wire.ForSite)
				defer c.NetConn().Close()
				c.SetWriteDeadline(time.Now().Add(time.Second))
				links.Go(func() { c.Write(unfinished) })
			}
			links.Wait()
			runtime.GC()
			time.Sleep(20 * time.Millisecond)
		},
		"many links": func(*rogue) {
			for range 300 {
				s.rogue().dial(victim, wire.ForPieces).send(&wire.Bitfield{Key: key, Wants: true})
			}
		},
	}
	for name, attack := range attacks {
		growth := liveHeapDuring(func() { attack(s.rogue()) })
		if t.Logf("%s: %d MiB", name, growth/mib); growth > allowed {
			t.Errorf("%s took too much memory", name)
		}
	}
	s.nodes[1].pull(s.nodes[1].pull(model, 2).ids[weights.Path].String(), 1)
	s.wantOriginBytes(weights.Size + config.Size + s.excused(weights.Path, 1))
}
