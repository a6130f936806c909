package wire

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"reflect"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"
	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

var (
	addr    = netip.MustParseAddrPort("10.0.0.1:7420")
	key     = source.Key{Kind: source.SHA256, Digest: manifest.Hash{1}, Size: 2 * manifest.MinPieceLength}
	largest = source.Key{Kind: source.SHA256, Size: source.MaxSize}
	asked   = Question{Target: source.Target{Repo: "org/model", Revision: "main"}, Credential: [16]byte{2}}
	listing = &source.Listing{Repo: "org/model", Taken: time.Unix(1e9, 5).UTC(), Files: []source.Entry{{Path: "a", Key: key}}}
	lease   = Lease{ID: 7, Key: key, First: 1, Count: 1, From: addr, Site: "b"}
	order   = Order{ID: 1, Target: asked.Target, Commit: "c0ffee", Taken: listing.Taken, Selector: []string{"gpu"}}
	machine = Machine{Addr: addr, Name: "gpu-1", Progress: Progress{Phase: Failed, Held: 1, Size: 2, Why: "no room"}}
	trouble = errcode.New(errcode.Throttled, "slow down, \xe9tranger")
)

var examples = []Message{
	&Hello{Version: Version, From: addr, Site: "a", Purpose: ForPieces},
	&CoordinatorInfo{Ask: true, Coordinator: addr, Members: 3, Roster: 9},
	&Relay{},
	&Call{ID: 1, To: addr, Hops: 1, Request: Body{&NameSearch{Prefix: "ab"}}},
	&Reply{ID: 1, Problem: trouble, Result: Body{&SearchReply{Files: listing.Files}}},
	&Reply{ID: 1, Again: true},
	&Join{Member: addr, Rack: "r1", Machine: 1, Description: Description{Name: "gpu-1", Labels: ",gpu=h100"}},
	&Remind{Roster: []Addr{addr}, Machines: []MachineRecord{{Addr: addr, Description: Description{Name: "gpu-1"}}}},
	&Goodbye{},
	&GiveUp{},
	&Heartbeat{Members: 2, Interval: time.Second, Joined: []Addr{addr}, Warnings: []string{"hot"}},
	&Report{
		Holdings: []Holding{{Key: key, State: Partial, Held: Bits{1}, Want: Want{Release: 1, Origin: true}}},
		Leases:   []Lease{lease}, Returns: []Return{{ID: 1, Bytes: 5, Problem: trouble}}, Banned: []Addr{addr},
	},
	&lease,
	&Revoke{ID: 7},
	&Prove{Key: key},
	&Introduce{Key: key, Peers: []Addr{addr}},
	&Bringing{Key: key, Pieces: []int{0}},
	&Pause{Release: 1, For: time.Second}, &Allot{Lots: []Lot{{ID: 1, Files: make(Fingerprints, 8), From: 1, To: 2, Weight: 3, Urgent: true}}}, &Export{Key: key, Exporter: true},
	&Plan{Release: 1, Parents: []Addr{addr, addr}}, &PlanFailing{Release: 1, Trouble: LeftPlan}, &Follows{Stripes: 3, Early: 1},
	&Exported{Key: key},
	&Notice{Key: key, Problem: trouble},
	&ReplicateBudget{Term: 1, Accounts: []Account{{Key: key, Paid: Bits{3}, Spent: 1}}},
	&ReplicateAck{Round: 1},
	&Call{ID: 1, Request: Body{&Surplus{Keys: []source.Key{key}}}},
	&Reply{ID: 1, Result: Body{&Keep{}}},
	&Call{ID: 1, Request: Body{&Checkpoint{Keeps: true}}},
	&Receipt{Key: key, Spent: 1},
	&InventoryRequest{ID: 1, Keys: []source.Key{key}, NextPage: true},
	&Report{Inventory: &Inventory{}},
	&Report{Inventory: &Inventory{Files: Fingerprints("8 bytes."), More: true, Answers: 1}},
	&ReplicateBudget{Stored: &StoredFiles{Added: Fingerprints("8 bytes."), Covered: []Addr{addr}}},
	&Compare{ID: 1, Subject: [16]byte{1}, Key: key, State: CompareReading, Progress: CompareProgress{Read: Bits{3}}},
	&CompareReply{ID: 1, State: CompareSame},
	&Lookup{Question: asked, Confirmed: listing},
	&Answer{Question: asked, Listing: listing},
	&Withdraw{Question: asked},
	&Recall{Question: asked},
	&Memory{Question: asked, Listing: listing},
	&Probe{},
	&Refusal{Target: source.Target{Repo: "org/model", Revision: "main"}, Hub: "hub.example", Credential: [16]byte{1}, Extent: TokenRefused},
	&UsesHub{Route: "https://hub.example", Name: "hub.example"},
	&LookupProgress{Question: asked},
	&Correction{Target: asked.Target, Commit: "c0ffee", Sum: manifest.Hash{5}, Taken: listing.Taken},
	&Bitfield{Key: key, Held: Bits{1}, Wants: true},
	&Decline{Key: key},
	&Have{Key: key, Pieces: []int{1, 0}},
	&Request{ID: 1, Key: key, Index: 1, OrAny: true},
	&Request{ID: 1, Key: key, Offset: 16 << 10, Usual: 1e6},
	&Busy{ID: 1},
	&Ready{Key: key},
	&Pass{},
	&Uplink{Rate: 1e6, Slow: true},
	&Cancel{ID: 1},
	&Refuse{ID: 1},
	&Piece{ID: 1, Key: key, Index: 1, Hash: manifest.Hash{3}, Start: [32]byte{4}},
	&Complaint{Key: key, Index: 1},
	&Layer{Key: key, Hashes: []manifest.Hash{{1}, {2}}},
	&Poll{Keys: []source.Key{key}},
	&Poll{Shunned: []Addr{addr}},
	&SiteStatus{Stray: true},
	&Forward{Site: "b", From: addr},
	&Call{ID: 1, Request: Body{&Draw{Bytes: 2}}},
	&SiteStatus{Rate: 1, Files: []Availability{{Key: key, Suppliers: []Supplier{{Addr: addr, Held: Bits{3}}}}}},
	&order,
	&JobStatus{Order: 1, Site: "a", Others: []string{"b"}, Machines: []Machine{machine}},
	&JobPoll{Orders: []Order{order}, Survey: true, Outline: []uint64{1}},
	&JobReport{
		Releases: []Job{{ID: 1, Progress: machine.Progress, Received: status.Bytes{Site: 1}}},
		Outlines: []Outline{{ID: 1, Files: []OutlinedFile{{Path: "a", Key: key}}}},
	},
	&MachineQuery{ID: 1},
	&MachineList{ID: 1, Site: "a", Machines: []MachineInfo{{Addr: addr, Name: "gpu-1", Build: "v1", Silent: true}}},
	&Command{ID: 1, Site: "a", To: []Addr{addr}, Body: []byte("{}")},
	&CommandResult{ID: 1, Site: "a", From: addr, Body: []byte("{}")},
	&Holdups{Machines: []Holdup{{Addr: addr, Why: "it is silent", Waiting: 2}}},
	&Survey{},
	&Summary{Site: "a", Coordinator: addr, Machines: []string{"gpu-1"}, Silent: []int{0}, Releases: []Release{
		{ID: 1, Levels: []byte{50}, Stragglers: []Machine{machine}, Files: []FileMap{{Size: 1, Cells: []int{CellFetching}}}},
	}},
}

func roundTrip(m Message) (Message, error) {
	var buf bytes.Buffer
	if err := Encode(&buf, m); err != nil {
		return nil, err
	}
	frame, length, err := ParseHeader(buf.Next(HeaderLength))
	if err != nil {
		return nil, err
	}
	return Decode(frame, buf.Next(length))
}

func TestMessagesSurviveTheWire(t *testing.T) {
	for _, m := range examples {
		if got, err := roundTrip(m); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("sent %+v\n got %+v, %v", m, got, err)
		}
	}
}

func TestEveryMessageIsDocumented(t *testing.T) {
	var doc []byte
	for _, page := range []string{"protocol", "listings", "names", "voters"} {
		text, err := os.ReadFile("../../docs/reference/" + page + ".md")
		if err != nil {
			t.Fatal(err)
		}
		doc = append(doc, text...)
	}
	for frame, m := range frames {
		if m == nil {
			continue
		}
		if row := fmt.Sprintf("| %d | `%s` |", frame, reflect.TypeOf(m).Name()); !bytes.Contains(doc, []byte(row)) {
			t.Errorf("docs/reference has no row that starts %s", row)
		}
	}
	for _, c := range calls() {
		if row := fmt.Sprintf("| `%s` | `%s` |", c.request.Name(), c.reply.Name()); !bytes.Contains(doc, []byte(row)) {
			t.Errorf("docs/reference has no row that starts %s", row)
		}
	}
}

// A change that fails this test needs a new Version.
func TestEncodingIsStable(t *testing.T) {
	var buf bytes.Buffer
	Encode(&buf, &Hello{Version: 1, From: addr, Site: "a", Purpose: ForPieces})
	Encode(&buf, &Request{ID: 5, Key: key, Index: 1})
	want := "\x01\x00\x00\x00\x10\xa4\x01\x01\x02\x46\x0a\x00\x00\x01\xfc\x1c\x03\x61a\x04\x02" +
		"\x2b\x00\x00\x00\x2c\xa3\x01\x05\x02\x58\x24\x01\x01" + strings.Repeat("\x00", 31) + "\x80\x80\x20\x03\x01"
	if buf.String() != want {
		t.Errorf("got  %x\nwant %x", buf.String(), want)
	}
}

func TestTheLargestHonestMessagesFit(t *testing.T) {
	const files, members = 100_000, 1 << 16
	pieces := largest.Layout().Pieces()
	worstBits := Bits(slices.Repeat([]uint64{1 << 63}, pieces/64))
	entry := source.Entry{Path: strings.Repeat("p", 100), Key: key, Root: key.Digest, GitOID: strings.Repeat("0", 40)}
	for _, m := range []Message{
		&Bitfield{Key: largest, Held: worstBits},
		&Have{Key: largest, Pieces: slices.Repeat([]int{pieces - 1}, pieces)},
		&Layer{Key: largest, Hashes: make([]manifest.Hash, pieces)},
		&Heartbeat{Interval: 1, Joined: slices.Repeat([]Addr{netip.MustParseAddrPort("[fd00::1]:1")}, members)},
		&Report{Holdings: slices.Repeat([]Holding{{Key: key, State: Unproven}}, files)},
		&Report{Holdings: slices.Repeat([]Holding{{Key: largest, Held: make(Bits, pieces/64)}}, 100)},
		&Report{Returns: slices.Repeat([]Return{{ID: 1}}, MaxLeases)},
		&Answer{Listing: &source.Listing{Files: slices.Repeat([]source.Entry{entry}, files)}},
	} {
		if _, err := roundTrip(m); err != nil {
			t.Errorf("%T: %v", m, err)
		}
	}
}

func TestValuesOutOfRangeAreGarbled(t *testing.T) {
	long := strings.Repeat("x", 3*maxString)
	for name, m := range map[string]Message{
		"offset inside a block":      &Request{Key: key, Offset: 1},
		"offset past the piece":      &Piece{Key: key, Offset: key.Size},
		"request out of range":       &Call{Request: Body{&BindTag{}}},
		"negative rate":              &Request{Key: key, Usual: -1},
		"piece past the end":         &Request{Key: key, Index: 2},
		"negative piece":             &Have{Key: key, Pieces: []int{-1}},
		"key of no kind":             &Report{Holdings: []Holding{{}}},
		"key past 4 TiB":             &Prove{Key: source.Key{Kind: source.SHA256, Size: source.MaxSize + 1}},
		"unknown state":              &Report{Holdings: []Holding{{Key: key, State: Sealed + 1}}},
		"lease past the end":         &Lease{Key: key, First: 1, Count: 2},
		"empty lease":                &Lease{Key: key},
		"too many leases":            &Report{Leases: slices.Repeat([]Lease{lease}, MaxLeases+1)},
		"negative waste":             &Report{Returns: []Return{{Wasted: -1}}},
		"short layer":                &Layer{Key: key, Hashes: []manifest.Hash{{1}}},
		"answer that says none":      &Answer{Question: asked},
		"heartbeat with no interval": &Heartbeat{},
		"peer with no address":       &Introduce{Key: key, Peers: []Addr{{}}},
		"address with long zone":     &Join{Member: netip.AddrPortFrom(netip.IPv6Loopback().WithZone(long), 1)},
		"long question":              &Lookup{Question: Question{Target: source.Target{URL: long}}},
		"long problem":               &Report{Returns: []Return{{Problem: &errcode.Error{Message: long}}}},
	} {
		if _, err := roundTrip(m); !errors.Is(err, ErrGarbled) {
			t.Errorf("%s: got %v, want garbled", name, err)
		}
	}
}

func TestOversizedFramesAreRefusedByTheirHeader(t *testing.T) {
	for frame, length := range map[byte]int{DataFrame: MaxData + 1, 43: SmallMessage + 1, 15: MaxMessage + 1, 200: 1<<31 - 1} {
		header := make([]byte, HeaderLength)
		PutHeader(header, frame, length)
		if _, _, err := ParseHeader(header); !errors.Is(err, ErrGarbled) {
			t.Errorf("frame %d of %d bytes: got %v, want garbled", frame, length, err)
		}
	}
}

func TestWhatALaterReleaseAddsIsSkipped(t *testing.T) {
	if m, err := Decode(200, []byte("anything")); m != nil || err != nil {
		t.Errorf("an unknown frame gave %v, %v", m, err)
	}
	if m, err := Decode(146, []byte("\xa2\x01\x05\x04\x45New\x00\xa0")); !reflect.DeepEqual(m, &Call{ID: 5}) {
		t.Errorf("an unknown request gave %v, %v", m, err)
	}
	m, err := Decode(44, []byte("\xa2\x01\x05\x18\x63\x82\x01\x02")) // {1: 5, 99: [1, 2]}
	if !reflect.DeepEqual(m, &Cancel{ID: 5}) {
		t.Errorf("an unknown field gave %v, %v", m, err)
	}
}

func allocatedBy(f func()) int {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return int(after.TotalAlloc - before.TotalAlloc)
}

func array(count int, item string) string {
	return string(binary.BigEndian.AppendUint32([]byte{0x9a}, uint32(count))) + strings.Repeat(item, count)
}

func TestEmptyItemsAreRefusedBeforeTheyAreDecoded(t *testing.T) {
	for name, c := range map[string]struct {
		frame byte
		body  string
	}{
		"holdings":         {15, "\xa1\x01" + array(maxPieces, "\xa0")},
		"numbers for them": {15, "\xa1\x01" + array(maxPieces, "\x00")},
		"null addresses":   {14, "\xa1\x04" + array(maxPieces, "\xf6")},
		"files of a call":  {146, "\xa1\x04\x5a\x00\x04\x00\x10KeepCopy\x00\xa1\x02" + array(maxPieces, "\xa0")},
		"entries":          {31, "\xa1\x02\xa1\x65files" + array(maxPieces, "\xa0")},
		"nested suppliers": {51, "\xa1\x03" + array(16, "\xa1\x02"+array(maxPieces, "\xa0"))},
	} {
		body := []byte(c.body)
		var err error
		if spent := allocatedBy(func() { _, err = Decode(c.frame, body) }); spent > len(body) || !errors.Is(err, ErrGarbled) {
			t.Errorf("%s: %d bytes took %d to decode, and gave %v", name, len(body), spent, err)
		}
	}
}

func TestAPromisedBodyCostsOnlyWhatArrives(t *testing.T) {
	var err error
	spent := allocatedBy(func() { _, err = ReadBody(strings.NewReader("short"), MaxMessage) })
	if spent > 1<<20 || !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("allocated %d bytes, and got %v", spent, err)
	}
}

func TestWeightCountsListsAndText(t *testing.T) {
	text := strings.Repeat("x", 1<<20)
	for _, m := range []Message{
		&Layer{Hashes: make([]manifest.Hash, 1<<15)},
		&Memory{Listing: &source.Listing{Files: []source.Entry{{Path: text}}}},
		&SiteStatus{Files: []Availability{{Suppliers: []Supplier{{Addr: addr, Held: make(Bits, 1<<17)}}}}},
	} {
		if weight := Weight(m); weight < 1<<20 || weight > 1<<20+1<<10 {
			t.Errorf("%T of a mebibyte weighs %d", m, weight)
		}
	}
}

func TestBits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pieces := rapid.IntRange(0, 300).Draw(t, "pieces")
		set := Bits(rapid.SliceOfN(rapid.Uint64(), 0, 8).Draw(t, "words")).Unpack(pieces)
		if _, beyond := set.NextSet(uint(pieces)); beyond || set.Len() != uint(pieces) || set.Count() > uint(pieces) {
			t.Fatalf("%v is no set of %d pieces", set, pieces)
		}
		if again := Pack(set).Unpack(pieces); !again.Equal(set) {
			t.Fatalf("packed %v, unpacked %v", set, again)
		}
	})
	if packed := Pack(bitset.New(256).SetAll()); !slices.Equal(packed, Bits{^uint64(0), 0, 0, 0}) {
		t.Errorf("a run of held pieces packs as %x, not into zeros", packed)
	}
}

// FuzzDecode checks that what is accepted is no larger than its frame allows, and
// can be passed on, as a relay does, without changing.
func FuzzDecode(f *testing.F) {
	for _, m := range examples {
		var buf bytes.Buffer
		Encode(&buf, m)
		f.Add(buf.Bytes()[0], buf.Bytes()[HeaderLength:])
	}
	f.Fuzz(func(t *testing.T, frame byte, body []byte) {
		m, err := Decode(frame, body)
		if m == nil {
			if err != nil && !errors.Is(err, ErrGarbled) {
				t.Fatalf("%v is not marked as garbled", err)
			}
			return
		}
		if weight := Weight(m); weight > 2*MaxFootprint(len(body)) {
			t.Fatalf("%d bytes decoded to %d", len(body), weight)
		}
		var first, second bytes.Buffer
		if Encode(&first, m) != nil {
			return // With its absent fields spelt out, it is too long.
		}
		again, err := Decode(frame, first.Bytes()[HeaderLength:])
		if err != nil || Encode(&second, again) != nil || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Fatalf("%+v was passed on as %+v, %v", m, again, err)
		}
	})
}
