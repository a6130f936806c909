package names

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// maxJoinedFiles bounds the files of all parts of one release, so that their list fits in a message.
	maxJoinedFiles = source.MaxFiles
	// maxMeetingFiles bounds those of all meetings together.
	maxMeetingFiles = 2 * maxJoinedFiles
	// mentionsPerFile is how many parts can share a file for the memory of one more.
	mentionsPerFile = 32
)

// meetings are the parts that are waiting for each other at a coordinator. It saves nothing, since each part's command
// repeats its call. The zero value is ready, and is safe for concurrent use.
type meetings struct {
	mu    sync.Mutex
	byTag map[source.Target]*meeting
}

// meeting has the parts of one tag.
type meeting struct {
	parts map[source.Part]*waitingPart
	// files has theirs by path. Mentions counts each for every part that has it, or that names it as a shard, and the parts' tensors.
	files               map[string]*sharedFile
	pathBytes, mentions int
	// failure is the last that has ended the commands of its parts.
	failure failure
	// failed has the ranks that have lately said so.
	failed map[source.Part]failedRank
}

type sharedFile struct {
	source.Entry
	parts int
}

type waitingPart struct {
	sum            manifest.Hash
	files          []*sharedFile
	shards         source.Shards
	holder         wire.Keeper
	arrived, heard time.Time
	// number is drawn when it arrives, and echoed is the Company of its last call.
	number, echoed uint64
	// problem is set once the publishing of the whole has failed for good.
	problem *errcode.Error
}

// attend answers a part's call.
func (ms *meetings) attend(call wire.PartCall, now time.Time) (wire.PartReply, error) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	tag := source.Target{Repo: strings.ToLower(call.Name), Revision: call.Tag}
	held := ms.expire(now)
	m := ms.byTag[tag]
	if m == nil {
		m = &meeting{parts: map[source.Part]*waitingPart{}, files: map[string]*sharedFile{}, failed: map[source.Part]failedRank{}}
	}
	own := m.parts[call.Part]
	if own != nil && own.sum != call.Sum {
		own = nil
	}
	switch {
	case call.Withdrawn && call.Shards.Failed != "":
		ms.byTag[tag] = m
		return m.hearFailure(call, now), nil
	case call.Withdrawn && call.Shards.Next != "":
		return m.hearNext(call, ms.byTag[source.Target{Repo: tag.Repo, Revision: call.Shards.Next}]), nil
	case call.Withdrawn:
		if own != nil {
			m.remove(call.Part)
			m.fail(call.Problem, now)
		}
		return wire.PartReply{}, nil
	case own != nil && own.problem != nil:
		return wire.PartReply{}, own.problem
	case own != nil:
		own.heard, own.echoed = now, call.Company
		return m.describe(call, now)
	case call.Waited == 0:
		return wire.PartReply{NeedsFiles: true}, nil
	case now.Sub(m.failure.at) < min(call.Waited-time.Millisecond, partLife):
		// It was being kept out then, and would now wait for parts that have ended.
		return wire.PartReply{}, m.failure.err
	case held+len(call.Files)+call.Shards.Mentions()/mentionsPerFile > maxMeetingFiles:
		return wire.PartReply{}, errcode.New(errcode.Unavailable, "too many other parts are waiting at the coordinator")
	}
	if problem := m.check(call, now); problem != nil {
		if !problem.Passing() {
			m.fail(problem, now)
		}
		return wire.PartReply{}, problem
	}
	ms.byTag[tag] = m
	m.add(call, now)
	return m.describe(call, now)
}

// expire forgets the parts whose commands have fallen silent, and counts the files of the rest.
func (ms *meetings) expire(now time.Time) (files int) {
	if ms.byTag == nil {
		ms.byTag = map[source.Target]*meeting{}
	}
	for tag, m := range ms.byTag {
		for part, p := range m.parts {
			if now.Sub(p.heard) > partLife {
				m.remove(part)
			}
		}
		maps.DeleteFunc(m.failed, func(_ source.Part, rank failedRank) bool { return now.Sub(rank.heard) > partLife })
		if files += len(m.files) + m.mentions/mentionsPerFile; len(m.parts)+len(m.failed) == 0 && now.Sub(m.failure.at) > partLife {
			delete(ms.byTag, tag)
		}
	}
	return files
}

// add takes in a part that has passed check.
func (m *meeting) add(call wire.PartCall, now time.Time) {
	p := &waitingPart{sum: call.Sum, shards: call.Shards, holder: call.Holder, arrived: now, heard: now, number: rand.Uint64()}
	for _, e := range call.Files {
		f := m.files[e.Path]
		if f == nil {
			f = &sharedFile{Entry: e}
			m.files[e.Path], m.pathBytes = f, m.pathBytes+len(e.Path)
		}
		f.parts++
		p.files = append(p.files, f)
	}
	m.parts[call.Part], m.mentions = p, m.mentions+len(p.files)+p.shards.Mentions()
}

func (m *meeting) remove(part source.Part) {
	for _, f := range m.parts[part].files {
		m.mentions--
		if f.parts--; f.parts == 0 {
			delete(m.files, f.Path)
			m.pathBytes -= len(f.Path)
		}
	}
	m.mentions -= m.parts[part].shards.Mentions()
	delete(m.parts, part)
}

// fail ends the commands of all parts that are waiting, unless the problem is nil.
func (m *meeting) fail(problem *errcode.Error, now time.Time) {
	if problem != nil {
		m.failure = failure{now, problem}
	}
	for _, p := range m.parts {
		p.problem = cmp.Or(p.problem, problem)
	}
}

// check returns an error if a new part does not go with those that are there. That is final only if the other has been heard
// well after the new one first came, because its machine may have died with a call under way.
func (m *meeting) check(call wire.PartCall, now time.Time) *errcode.Error {
	files, pathBytes := len(m.files), m.pathBytes
	var disputed *sharedFile
	for _, e := range call.Files {
		if f := m.files[e.Path]; f == nil {
			files, pathBytes = files+1, pathBytes+len(e.Path)
		} else if f.Entry != e {
			disputed = f
		}
	}
	if files > maxJoinedFiles {
		return errcode.New(errcode.Invalid, "the parts of %s@%s have more than %d files", call.Name, call.Tag, maxJoinedFiles)
	}
	if problem := wire.CheckListing(files, pathBytes); problem != nil {
		return problem
	}
	for part, other := range m.parts {
		var difference string
		switch {
		case part.Count != call.Part.Count:
			difference = "the number of parts"
		case disputed != nil && slices.Contains(other.files, disputed):
			difference = strconv.Quote(disputed.Path)
		case part == call.Part:
			difference = "which files that has"
		default:
			continue
		}
		kind := errcode.Invalid
		if other.problem != nil || call.Waited-now.Sub(other.heard) < memberTimeout {
			kind = errcode.Unavailable
		}
		return errcode.New(kind, "the commands for parts %s and %s of %s@%s disagree about %s", part, call.Part, call.Name, call.Tag, difference)
	}
	if len(m.parts)+1 == call.Part.Count && files == 0 {
		return errcode.New(errcode.Invalid, "no part of %s@%s has any file", call.Name, call.Tag)
	}
	return nil
}

// describe says which parts are missing. If none is, it gives the first part the whole, or ends all parts if the whole lacks a shard.
func (m *meeting) describe(call wire.PartCall, now time.Time) (reply wire.PartReply, _ error) {
	for index := 1; index <= call.Part.Count; index++ {
		if p := m.parts[source.Part{Index: index, Count: call.Part.Count}]; p != nil && p.problem == nil {
			continue
		}
		if reply.Lacking++; reply.Lacking <= maxSample {
			reply.Missing = append(reply.Missing, index)
		}
	}
	if reply.Lacking > 0 {
		return reply, nil
	}
	for _, p := range m.parts {
		reply.Company += p.number
	}
	for _, p := range m.parts { // One that has not answered may be of an earlier run, whose machine died before it could withdraw it.
		if p.echoed != reply.Company || call.Part.Index != 1 {
			return reply, nil
		}
	}
	var whole source.Listing
	for _, f := range m.files {
		whole.Files = append(whole.Files, f.Entry)
	}
	slices.SortFunc(whole.Files, func(a, b source.Entry) int { return strings.Compare(a.Path, b.Path) })
	if whole.Sum() != call.Joining {
		if problem := m.checkShards(); problem != nil {
			m.fail(problem, now)
			return wire.PartReply{}, problem
		}
		reply.Whole = whole.Files
		reply.Division, reply.Holders = m.divide(whole.Files, call.Part.Count)
		for index := 1; index <= call.Part.Count; index++ {
			reply.Marks = append(reply.Marks, registry.PartMark(m.parts[source.Part{Index: index, Count: call.Part.Count}].sum)...)
		}
	}
	return reply, nil
}

// divide returns the division and the holders for a [wire.PartReply].
func (m *meeting) divide(whole []source.Entry, count int) (_ wire.Division, holders []wire.Keeper) {
	first := map[string]int{} // by path
	holders = make([]wire.Keeper, min(count, wire.MaxShares))
	for index := count; index >= 1; index-- {
		part := source.Part{Index: index, Count: count}
		for _, f := range m.parts[part].files {
			first[f.Path], holders[registry.ShareOf(part)-1] = index, m.parts[part].holder
		}
	}
	parts := make([]int, len(whole))
	for i, e := range whole {
		parts[i] = first[e.Path]
	}
	division, byParts := registry.Divide(whole, parts, count)
	if !byParts {
		holders = nil
	}
	return division, holders
}

// checkShards is [source.CheckShards] for a meeting that has all its parts.
func (m *meeting) checkShards() *errcode.Error {
	parts := make([]source.Shards, len(m.parts))
	for part, p := range m.parts {
		parts[part.Index-1] = p.shards
	}
	return source.CheckShards(parts, slices.Sorted(maps.Keys(m.files)))
}
