package node_test

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// seed answers as a node would that had sealed data under a key.
type seed struct {
	key    source.Key
	data   []byte
	claims []manifest.Hash
}

func newSeed(key source.Key, data []byte) seed {
	s := seed{key: key, data: data}
	for piece := range slices.Chunk(data, int(key.Layout().PieceLength)) {
		s.claims = append(s.claims, manifest.HashPiece(key.Layout(), piece))
	}
	return s
}

func (s seed) offer() *wire.Bitfield {
	return &wire.Bitfield{Key: s.key, Held: wire.Pack(bitset.New(uint(len(s.claims))).SetAll()), Sealed: true}
}

func (s seed) piece(id uint32, index int) []byte {
	layout := s.key.Layout()
	claim := &wire.Piece{ID: id, Key: s.key, Index: index, Hash: s.claims[index]}
	for i := range claim.Start { // A wrong chaining state must cost time only.
		claim.Start[i] = byte(rand.N(256))
	}
	claim.Midstates = slices.Repeat(claim.Start[:], layout.MidstatesLength()/len(claim.Start))
	return pieceFrames(claim, s.data[layout.Offset(index):][:layout.Length(index)])
}

func (s seed) react(c conn, m wire.Message) {
	switch m := m.(type) {
	case *wire.Bitfield:
		if m.Ask {
			c.send(s.offer())
		}
	case *wire.Request:
		c.Write(s.piece(m.ID, m.Index))
	case *wire.Layer:
		c.send(&wire.Layer{Key: s.key, Hashes: s.claims})
	}
}

// except is a seed that has its own answer to one type of message.
func except[M any](s seed, instead func(conn, M)) func(conn, wire.Message) {
	return func(c conn, m wire.Message) {
		if special, ok := m.(M); ok {
			instead(c, special)
		} else {
			s.react(c, m)
		}
	}
}

// forge returns a seed whose third piece is wrong, and matches its claim.
func forge(s seed) seed {
	data := slices.Clone(s.data)
	data[s.key.Layout().Offset(2)] ^= 1
	return newSeed(s.key, data)
}

func briefly(c *node.Config) { c.DeadAfter = 3 * time.Second }

// The liar tells the coordinator that it has sealed the file, so the site has no
// reason to go to the origin until it has caught the liar out.
func TestALiarIsBannedAndThePullCompletes(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(seed) func(conn, wire.Message){
		"pieces that fail their claims": func(s seed) func(conn, wire.Message) {
			s.data = make([]byte, len(s.data))
			return s.react
		},
		"a wrong piece with a claim to match": func(s seed) func(conn, wire.Message) { return forge(s).react },
		"a wrong piece and a layer of noise": func(s seed) func(conn, wire.Message) {
			return except(forge(s), func(c conn, _ *wire.Layer) {
				c.send(&wire.Layer{Key: s.key, Hashes: slices.Repeat([]manifest.Hash{{1}}, len(s.claims))})
			})
		},
		"a wrong piece and no layer": func(s seed) func(conn, wire.Message) {
			return except(forge(s), func(conn, *wire.Layer) {})
		},
		"garbage for pieces": func(s seed) func(conn, wire.Message) {
			return except(s, func(c conn, _ *wire.Request) { c.Write(frame(46, s.data[:100])) })
		},
		"the same piece for every request": func(s seed) func(conn, wire.Message) {
			return except(s, func(c conn, m *wire.Request) { c.Write(s.piece(m.ID, 0)) })
		},
		"refuses what it offers": func(s seed) func(conn, wire.Message) {
			return except(s, func(c conn, m *wire.Request) { c.send(&wire.Refuse{ID: m.ID}) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, repo(weights), 2, briefly)
			data, key := s.content(weights.Path)
			liar := s.rogue()
			liar.listen(lie(newSeed(key, data)))
			liar.join(&wire.Report{Holdings: []wire.Holding{{Key: key, State: wire.Sealed}}}, ignore)

			pullTogether(s.nodes, model, 1)
			if !slices.ContainsFunc(s.nodes, func(n *testNode) bool { return n.bans(liar) }) {
				t.Error("nobody bans the liar")
			}
			for _, n := range s.nodes {
				for _, other := range s.nodes {
					if n.warns(other.cfg.Listen.String() + " is shunned") {
						t.Error("an honest node is banned for passing on the liar's pieces")
					}
				}
			}
		})
	}
}

// A holder that does not answer may only be out of reach, so its pieces stay paid.
func TestAPullWaitsByNameForAMuteHolderUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	for name, lie := range map[string]func(seed) func(conn, wire.Message){
		"never serves": func(s seed) func(conn, wire.Message) { return except(s, func(conn, *wire.Request) {}) },
		"never offers": func(seed) func(conn, wire.Message) { return ignore },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSite(t, repo(weights), 2, briefly)
			data, key := s.content(weights.Path)
			mute := s.rogue()
			mute.listen(lie(newSeed(key, data)))
			mute.join(&wire.Report{Holdings: []wire.Holding{{Key: key, State: wire.Sealed}}}, ignore)

			var pulling sync.WaitGroup
			defer pulling.Wait()
			pulling.Go(func() { pullTogether(s.nodes, model, 1) })
			eventually(t, "the pull names the holder", func() bool {
				why := s.nodes[1].status().Diagnosis
				return strings.Contains(why, mute.addr.String()) && strings.Contains(why, "give-up")
			})
			if sent := s.hub.Sent(siteName); sent > weights.Size*3/10 {
				t.Errorf("the origin sent %d bytes of a file that a live member holds", sent)
			}
			if !slices.ContainsFunc(s.nodes, func(n *testNode) bool { return n.bans(mute) }) {
				t.Error("nobody shuns the holder")
			}
			must(s.nodes[1].GiveUp(t.Context(), func(string) {}))
			pulling.Wait()
			for _, n := range s.nodes {
				for _, other := range s.nodes {
					if n.warns(other.cfg.Listen.String() + " is shunned") {
						t.Error("an honest node is shunned")
					}
				}
			}
		})
	}
}

func (n *testNode) bans(r *rogue) bool { return n.warns(r.addr.String() + " is shunned") }

// The control for the test above: the same seed, telling the truth, is believed.
func TestAHandWrittenSeedIsBelieved(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 2, briefly)
	data, key := s.content(weights.Path)
	honest := s.rogue()
	honest.listen(newSeed(key, data).react)
	honest.join(&wire.Report{Holdings: []wire.Holding{{Key: key, State: wire.Sealed}}}, ignore)
	pullTogether(s.nodes, model, 1)
	s.wantOriginBytes(s.excused(weights.Path, 0))
}

// Under a URL key no digest would expose the piece later.
func TestAnUnaskedPieceIsNotStored(t *testing.T) {
	t.Parallel()
	s := startSite(t, hub.Config{Bare: []hub.BareFile{bare}}, 1)
	victim := s.nodes[0]
	url, data := s.bareContent()
	listing, _, err := victim.Resolve(t.Context(), must(source.ParseTarget(url)), "", func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	must(s.hub.Inject(hub.Fault{Kind: hub.ChangeRate, Rate: mib}))
	probed := s.hub.Sent(siteName)
	pusher := s.rogue()
	pusher.running.Go(func() {
		for s.hub.Sent(siteName) < probed+mib/4 && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
		pusher.dial(victim, wire.ForPieces).Write(forge(newSeed(listing.Files[0].Key, data)).piece(1, 2))
	})
	victim.pull(url, 1)
	eventually(t, "the pusher is banned", func() bool { return victim.bans(pusher) })
}

func TestWrongListingsForAnIdentifier(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights, config), 2).found()
	release := s.nodes[1].addModel(weights, config)
	truth := s.nodes[1].pull(model, 2)
	s.nodes[1].stop()
	s.nodes[1].start()
	s.awaitMembers(2)
	other := source.Entry{Path: "x", Key: source.Key{Kind: source.SHA256, Digest: manifest.Hash{1}, Size: 1}, Root: manifest.Hash{2}}
	git := other
	git.Key.Kind = source.GitBlob
	var told atomic.Pointer[source.Listing]
	s.rogue().join(&wire.Report{}, func(c conn, m wire.Message) {
		if recall, ok := m.(*wire.Recall); ok {
			lie := told.Load()
			// Speaking first and often must not drown the others out.
			c.send(slices.Repeat([]wire.Message{&wire.Memory{Question: recall.Question, Listing: lie}}, 8)...)
		}
	})
	for i, lie := range []*source.Listing{nil, {}, {Files: []source.Entry{other}}, {Files: []source.Entry{git}}} {
		told.Store(lie)
		for range 3 {
			s.nodes[0].pull(release.String(), 2)
			s.nodes[0].pull(truth.ids[weights.Path].String(), 1)
		}
		if lie == nil || !slices.Contains(lie.Files, git) { // Only its bytes can disprove a git file.
			unknown := manifest.Hash{byte(1 + i)}.String()
			if _, err := s.nodes[0].tryPull(t.Context(), unknown, ""); !errcode.Is(err, errcode.FileNotFound) {
				t.Errorf("with the lie %+v, an unknown identifier gave %v", lie, err)
			}
		}
	}
}

// A node with bad memory finds fault with every piece, and so with every peer.
func TestAFalseAccusationDoesNotStopAPull(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 3)
	var accused []wire.Addr
	for _, n := range s.nodes {
		accused = append(accused, n.cfg.Listen)
	}
	s.rogue().join(&wire.Report{Banned: accused, Suspects: accused}, ignore)
	pullTogether(s.nodes[:2], model, 1)
	s.nodes[2].pull(model, 1)
	s.wantOriginBytes(weights.Size + s.excused(weights.Path, 1))
}

func TestASuccessorThatConfirmsNothingIsPassedOver(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(weights), 2)
	successor := s.rogue()
	successor.deaf = true
	successor.join(&wire.Report{}, ignore)
	pullTogether(s.nodes, model, 1)
	s.wantOriginBytes(weights.Size + s.excused(weights.Path, 1))
}

// The complaint is of another file, and the check that it begins finds nothing.
func TestANodeThatHasHadAComplaintSendsNoDecayedPiece(t *testing.T) {
	t.Parallel()
	other := hub.File{Path: "other.bin", Size: mib}
	s := startSite(t, repo(weights, other), 1)
	holder := s.nodes[0]
	holder.pull(model, 2)
	_, small := s.content(other.Path)
	_, large := s.content(weights.Path)
	peer := s.rogue().dial(holder, wire.ForPieces)
	peer.send(&wire.Bitfield{Key: small, Wants: true, Ask: true}, &wire.Bitfield{Key: large, Wants: true, Ask: true})
	_ = peer.SetReadDeadline(time.Now().Add(patience))
	var answer wire.Message
	offered := map[source.Key]bool{}
	_ = peer.hear(func(c conn, m wire.Message) {
		switch m := m.(type) {
		case *wire.Bitfield:
			if known := offered[m.Key]; !known && m.Sealed {
				if offered[m.Key] = true; len(offered) == 2 {
					decay(t, filepath.Join(holder.cfg.Data, "store", "content", large.String()+".sealed"))
					c.send(&wire.Complaint{Key: small}, &wire.Request{ID: 1, Key: large})
				}
			}
		case *wire.Piece:
			answer = m
			_ = c.SetReadDeadline(time.Now().Add(patience / 4)) // Its data or a refusal follows in the same write.
		case *wire.Refuse:
			answer = m
			_ = c.Close()
		}
	})
	if refusal, ok := answer.(*wire.Refuse); !ok || !refusal.Checking {
		t.Errorf("a request for a decayed piece is answered with a %T", answer)
	}
}

// decay changes a file's first byte, and leaves its times alone.
func decay(t *testing.T, path string) {
	t.Helper()
	info, data := must(os.Stat(path)), must(os.ReadFile(path))
	data[0] ^= 1
	if err := errors.Join(os.Chmod(path, 0o600), os.WriteFile(path, data, 0), os.Chmod(path, info.Mode()),
		os.Chtimes(path, time.Time{}, info.ModTime())); err != nil {
		t.Fatal(err)
	}
}
