package listings

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// formerPrefix, with a Former as JSON, is the revision by which nodes are asked about that. Git allows no such name.
const formerPrefix = "^former "

// noCommit stands in the answer to a search that is about no commit.
const noCommit = "0000000000000000000000000000000000000000"

// Former asks whether a branch had another version of a file than Key, at some time between two others. A client may then
// have a part of that version, from any machine.
type Former struct {
	Repo, Revision, Path string
	Key                  source.Key
	After, Before        time.Time
	// Page is the name of the download in the endpoints' ledgers.
	Page string
}

// ShareLedger has the node answer for its endpoint too, which remembers a download when no listing does.
func (s *Service) ShareLedger(sentOther func(Former) bool) { s.gate.sentOther.Store(&sentOther) }

// HadOther reports whether some node remembers such a version. It does not wait for those that are away.
func (s *Service) HadOther(ctx context.Context, f Former) bool {
	text, err := json.Marshal(f)
	if err != nil {
		return false
	}
	q := wire.Question{Target: source.Target{Repo: f.Repo, Revision: formerPrefix + string(text)}, Saved: true}
	// A reader that seeks would cost a search each time.
	span := fmt.Sprint(f.After.IsZero(), f.Before.UnixNano())
	file := source.Target{Repo: f.Repo, Revision: f.Revision + ":" + f.Path + ":" + span, ID: f.Key.Digest}
	if s.gate.unchanged.has(file, catalog.Credential{}, accessLimit) {
		return false
	}
	if s.gate.former(string(text)) != nil {
		return true
	}
	patient, cancel := context.WithTimeout(ctx, PinSearchTime)
	defer cancel()
	_, _, err = s.lookUp(patient, q, "", func(reason string) {
		if strings.HasPrefix(reason, wire.NobodyKnows) {
			cancel()
		}
	})
	if errcode.Is(err, errcode.FileNotFound) { // Everybody has answered.
		s.gate.unchanged.add(file, catalog.Credential{})
	}
	return err == nil
}

// Lists reports whether this node remembers the very file that a Former is about. Whoever names that has seen its listing.
func (s *Service) Lists(f Former) bool {
	for item := range s.gate.catalog.Named(source.Target{Repo: f.Repo}) {
		if slices.ContainsFunc(item.Files, func(e source.Entry) bool { return e.Path == f.Path && e.Key == f.Key }) {
			return true
		}
	}
	return false
}

// former answers that search, with a commit and no files, or with nil.
func (g *gate) former(text string) *source.Listing {
	var f Former
	if json.Unmarshal([]byte(text), &f) != nil {
		return nil
	}
	if sent := g.sentOther.Load(); sent != nil && (*sent)(f) {
		return &source.Listing{Repo: f.Repo, Commit: noCommit, Private: true}
	}
	other := func(e source.Entry) bool { return e.Path == f.Path && e.Key != f.Key }
	for item := range g.catalog.Named(source.Target{Repo: f.Repo}) {
		at, named := g.catalog.LastNamed(item, f.Revision)
		if named && at.After(f.After) && at.Before(f.Before) && slices.ContainsFunc(item.Files, other) {
			return &source.Listing{Repo: f.Repo, Commit: item.Commit, Private: true}
		}
	}
	return nil
}
