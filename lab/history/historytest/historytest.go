// Package historytest makes up the history of a flawless run, for tests to spoil.
package historytest

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/history"
)

// The run's one file crosses each site's origin link in Floor.
const (
	Size  = 100 << 20
	Floor = 10 * time.Second
	// End leaves room for faults that last minutes.
	End = 10 * time.Minute
)

// The names of the run's one file.
var (
	Key   = source.Key{Kind: source.SHA256, Digest: sha256.Sum256([]byte("content")), Size: Size}
	ID    = manifest.Hash(sha256.Sum256([]byte("identifier")))
	Entry = history.Entry{Path: "model.bin", Size: Size, SHA256: Key.Digest.String(), ID: ID.String()}
)

// Flawless returns a run in which the nodes a0, a1, ..., b0, b1, ... all pull one
// file at time zero. The node numbered i finishes i+1 tenths of a second after
// the floor. Each reports its progress once a second.
func Flawless(sites, nodes int) *history.History {
	h := &history.History{
		Scenario: "flawless",
		End:      End,
		Files:    []history.File{{SHA256: Entry.SHA256, Size: Size, Name: Entry.Path}},
		Hub:      history.HubLog{Links: map[string][]int64{}},
	}
	for s := range sites {
		site := string(rune('a' + s))
		h.Sites = append(h.Sites, history.Site{Name: site, OriginRate: Size / int64(Floor/time.Second)})
		h.Hub.Responses = append(h.Hub.Responses, Response(site, 0, Floor, Size))
		for range Floor / history.LinkStep {
			h.Hub.Links[site] = append(h.Hub.Links[site], Size/int64(Floor/history.LinkStep))
		}
		for n := range nodes {
			node := history.Node{Name: fmt.Sprint(site, n), Site: site, IP: fmt.Sprintf("10.0.%d.%d", s, n)}
			addNode(h, node, Floor+time.Duration(n+1)*time.Second/10)
		}
	}
	return h
}

func addNode(h *history.History, node history.Node, done time.Duration) {
	usage := history.Usage{CPU: time.Second / 4, PeakRSS: 20 << 20}
	h.Nodes = append(h.Nodes, node)
	h.Lives = append(h.Lives, history.Life{Node: node.Name, End: End, Ending: history.Outlived, Usage: usage})
	h.Pulls = append(h.Pulls, history.Pull{
		Node: node.Name, Target: "acme/model", End: done, Ending: history.Exited, Floor: Floor, ID: "release", Usage: usage,
		Wanted:    []history.Release{{Files: []history.Entry{Entry}}},
		Delivered: []history.Entry{Entry},
		Sightings: []history.Sighting{{At: done, Entry: history.Entry{Path: Entry.Path, Size: Size}}},
	})
	for at := time.Second; at < done+time.Second; at += time.Second {
		held := min(Size, Size*at.Milliseconds()/done.Milliseconds())
		h.Samples = append(h.Samples, Sample(node.Name, at, held, held))
	}
}

// Response returns the hub's record of sending a site the file's first bytes.
func Response(site string, start, end time.Duration, sent int64) history.Response {
	return history.Response{Site: site, Start: start, End: end, Class: history.CDN, Status: 206, File: Entry.SHA256, Length: sent, Sent: sent}
}

// Sample returns a node's report of what it holds of the file, and of what it
// has received from its site since it started.
func Sample(node string, at time.Duration, held, received int64) history.Sample {
	file := status.File{Key: Key, Held: held, Received: status.Bytes{Site: received}}
	if held == Size {
		file.ID = ID
	}
	return history.Sample{At: at, Node: node, Status: status.Node{
		Received: file.Received, Control: received / 200, Files: []status.File{file},
	}}
}
