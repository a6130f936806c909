package pull

import (
	"cmp"
	"context"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxBatch is how many extents or reads go to the node in one message.
const maxBatch = 4096

// Stream passes a program's requests on to the node, and the answers back. It remembers what has not been answered, and asks
// again after a restart of the node. So the program sees only a pause.
type Stream struct {
	// Memory is the memfd that the program shares with the node. It must have its size before the first request.
	Memory *os.File
	// Commit, if set, is what the target's revision is to mean.
	Commit string
	// Spared is set in a job that keeps its steps open, so that --keep has spared the commit that the job holds.
	Spared bool
	// Requests come from the program.
	Requests <-chan local.StreamRequest
	// Opened is called once. Answer gives the program a reply.
	Opened func(Opened) error
	Answer func(local.StreamReply) error

	// opened is what the program has been told. It outlasts the Pull, which a retry in another data folder replaces.
	opened *Opened
	// shared is Memory, once a request has come.
	shared *local.SharedMemory
	// announcements counts the times that the program has been told of a file that is ready.
	announcements int
	// order has the open files, as they were opened.
	order []int
	files map[int]*streamedFile
	// unclosed has the files that the program has closed, and that the present node is to close once they are ready.
	unclosed map[int]bool
	// roots has that of every file which has ever been ready. A node that gave another could mix two files.
	roots map[int]manifest.Hash
	// reads has the file of each read that has not been answered, by the read's ID.
	reads map[int64]*streamedFile
}

// Opened is the version that a stream keeps to its end.
type Opened struct {
	Target  source.Target
	Listing source.Listing
	// Files are those that the requests count.
	Files []source.Entry
	// ByCommit is set if a commit was looked up in place of the target's revision. The listing then has the latest of its tags.
	ByCommit bool
	// Alone is set if the target is the address of one file.
	Alone bool
}

// streamedFile is what the program has asked of an open file.
type streamedFile struct {
	// ready is set once the present node has said so.
	ready, checking bool
	// announced is which of the announcements was this file's, or zero.
	announced int
	// expected has every extent that the program has expected, and read counts those that have been read since.
	expected []local.Extent
	read     map[local.Extent]int
	reads    map[int64]local.Read
}

// Run carries the stream on through a node, until ctx ends. If it fails with local.ErrUnreachable, it may be called again.
func (s *Stream) Run(ctx context.Context, p *Pull, node local.Client) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	remote, want, err := s.resolve(ctx, p, node)
	if err != nil {
		return err
	}
	defer remote.Close()
	replies, ended := make(chan local.StreamReply), make(chan error, 1)
	go func() {
		for {
			reply, err := remote.Answer(p.observer.Waiting)
			if err != nil {
				ended <- err
				return
			}
			select {
			case replies <- reply:
			case <-ctx.Done():
			}
		}
	}()
	var first local.StreamRequest
	if s.shared == nil {
		select {
		case first = <-s.Requests:
		case err := <-ended: // The next node must spare the files too.
			return cmp.Or(ctx.Err(), err)
		}
		if s.shared, err = local.ShareMemory(s.Memory); err != nil {
			return errcode.New(errcode.Invalid, "cannot share the stream's memory: %w", err)
		}
		s.files, s.roots, s.reads = map[int]*streamedFile{}, map[int]manifest.Hash{}, map[int64]*streamedFile{}
	}
	remote.Stream(want, s.Memory, len(s.roots) > 0)
	s.unclosed = map[int]bool{}
	for _, f := range s.files {
		f.ready = false
	}
	remote.Ask(s.reopening())
	for err = s.pass(remote, first); err == nil; {
		select {
		case request := <-s.Requests:
			err = s.pass(remote, request)
		case reply := <-replies:
			p.observer.Waiting("")
			err = s.hear(remote, reply)
		case err = <-ended:
		}
	}
	return err
}

// reopening returns the request that opens the program's files on a new node, in the order in which the program reads them.
func (s *Stream) reopening() (r local.StreamRequest) {
	place := func(index int) int { return cmp.Or(s.files[index].announced, math.MaxInt) }
	r.Open = slices.SortedStableFunc(slices.Values(s.order), func(a, b int) int { return cmp.Compare(place(a), place(b)) })
	for _, index := range r.Open {
		if s.files[index].announced > 0 {
			r.Roots = append(r.Roots, s.roots[index])
		}
	}
	return r
}

// resolve returns the node's listing, and the indexes of the stream's files in it.
func (s *Stream) resolve(ctx context.Context, p *Pull, node local.Client) (_ *local.Pull, want []int, err error) {
	if s.Commit != "" && p.request.Target.Origin().HasRevisions() {
		p.request.Commit = s.Commit
	}
	if s.opened != nil {
		s.plan(p)
	}
	node.Reopens = s.opened != nil || s.Commit != "" || s.Spared && p.request.Commit != ""
	remote, err := p.resolve(ctx, node)
	if err != nil && p.isDropped(err) {
		return nil, nil, errcode.New(errcode.Changed, "%s meant commit %s, which has since been unpublished or dropped; "+
			"open it again, and inside `kettle run` use the held folder or start the job again", p.request.Target, cmp.Or(p.plan.Commit, p.request.Commit))
	} else if err != nil {
		return nil, nil, err
	}
	listing := remote.Listing
	for i, e := range listing.Files {
		if p.request.Filter.Match(e.Path) {
			want = append(want, i)
		}
	}
	remote.Spare(want) // The program may take long to ask for anything.
	files, err := p.choose(listing)
	same := func(a, b source.Entry) bool {
		return a.Path == b.Path && (a.Key == b.Key || !p.request.Target.ID.IsZero()) // Listings of one identifier may differ in their keys.
	}
	switch {
	case err != nil:
	case !p.request.SHA256.IsZero() && (files[0].Key.Kind != source.SHA256 || files[0].Key.Digest != p.request.SHA256):
		err = errcode.New(errcode.Corrupt, "%s is not listed with the digest that its address states; use `kettle pull`", files[0].Path)
	case s.opened == nil:
		s.opened = &Opened{p.request.Target, listing, files, p.request.Commit != "", p.request.namesFile()}
		s.plan(p)
		if remote.Remembered {
			p.observer.Note(RememberedNote(p.request.Target, p.plan.Commit))
		}
		if note := PublishedNote(p.request.Target, listing.Published); note != "" && p.request.Commit == "" {
			p.observer.Note(note)
		}
		err = s.Opened(*s.opened)
	case !slices.EqualFunc(files, s.opened.Files, same):
		err = errcode.New(errcode.Changed, "%s has changed since it was opened; open it again", p.request.Target)
	}
	if err != nil {
		remote.Close()
		return nil, nil, err
	}
	return remote, want, nil
}

// plan has a pull look up the version that was opened, whatever its target means by now.
func (s *Stream) plan(p *Pull) {
	if p.plan.Files = s.opened.Files; s.opened.Listing.Origin().HasRevisions() {
		p.plan.Commit = s.opened.Listing.Commit
	}
}

var errNotOpen = errcode.New(errcode.Invalid, "the stream names a file that is not open")

// pass notes a request, and sends the node what it says of files that are ready.
func (s *Stream) pass(remote *local.Pull, r local.StreamRequest) error {
	var now local.StreamRequest
	for _, index := range r.Open {
		if !s.unclosed[index] {
			now.Open = append(now.Open, index)
		}
		delete(s.unclosed, index)
		s.order, s.files[index] = append(s.order, index), &streamedFile{read: map[local.Extent]int{}, reads: map[int64]local.Read{}}
	}
	var unknown bool
	note := func(index int, change func(*streamedFile)) (ready bool) {
		f := s.files[index]
		if unknown = unknown || f == nil; f != nil {
			change(f)
		}
		return f != nil && f.ready
	}
	for _, index := range r.Check {
		if note(index, func(f *streamedFile) { f.checking = true }) {
			now.Check = append(now.Check, index)
		}
	}
	for _, e := range r.Expect {
		if note(e.File(), func(f *streamedFile) { f.expected = append(f.expected, e) }) {
			now.Expect = append(now.Expect, e)
		}
	}
	for _, read := range r.Read {
		if note(read.Extent().File(), func(f *streamedFile) { f.reads[read.ID()], s.reads[read.ID()] = read, f }) {
			now.Read = append(now.Read, read)
		}
	}
	for _, index := range r.Close {
		if note(index, func(*streamedFile) { delete(s.files, index) }) {
			now.Close = append(now.Close, index)
		} else {
			s.unclosed[index] = true
		}
		s.order = slices.DeleteFunc(s.order, func(other int) bool { return other == index })
	}
	if unknown {
		return errNotOpen
	}
	s.shared.Pay(r.Read)
	ask(remote, now)
	return nil
}

// ask sends a request, in several messages if it is long.
func ask(remote *local.Pull, r local.StreamRequest) {
	for len(r.Expect) > maxBatch {
		remote.Ask(local.StreamRequest{Open: r.Open, Check: r.Check, Expect: r.Expect[:maxBatch]})
		r.Open, r.Check, r.Expect = nil, nil, r.Expect[maxBatch:]
	}
	for len(r.Read) > maxBatch {
		remote.Ask(local.StreamRequest{Open: r.Open, Check: r.Check, Expect: r.Expect, Read: r.Read[:maxBatch]})
		r.Open, r.Check, r.Expect, r.Read = nil, nil, nil, r.Read[maxBatch:]
	}
	remote.Ask(r)
}

// hear notes a reply, and passes it on unless the program has had it from an earlier node.
func (s *Stream) hear(remote *local.Pull, r local.StreamReply) error {
	for _, id := range r.Done {
		f := s.reads[id]
		if f == nil {
			return errcode.New(errcode.Invalid, "the stream has two reads with the ID %d", id)
		}
		f.read[f.reads[id].Extent()]++
		delete(f.reads, id)
		delete(s.reads, id)
	}
	if r.Checked != nil && s.files[*r.Checked] != nil {
		s.files[*r.Checked].checking = false
	}
	if r.Ready == nil {
		return s.Answer(r)
	}
	index, f := *r.Ready, s.files[*r.Ready]
	if f == nil {
		delete(s.unclosed, index)
		remote.Ask(local.StreamRequest{Close: []int{index}})
		return nil
	}
	if root, known := s.roots[index]; known && root != r.Root {
		return errcode.New(errcode.Corrupt, "%s has been given with two different contents; look for a faulty node", s.opened.Files[index].Path)
	}
	s.roots[index], f.ready = r.Root, true
	if f.announced > 0 {
		ask(remote, f.unanswered(index))
		return nil
	}
	s.announcements++
	f.announced = s.announcements
	return s.Answer(local.StreamReply{Ready: r.Ready})
}

// unanswered returns what a new node has to be asked of the file.
func (f *streamedFile) unanswered(index int) (r local.StreamRequest) {
	if f.checking {
		r.Check = []int{index}
	}
	f.expected = slices.DeleteFunc(f.expected, func(e local.Extent) bool {
		f.read[e]--
		return f.read[e] >= 0
	})
	clear(f.read)
	r.Expect = f.expected
	for _, id := range slices.Sorted(maps.Keys(f.reads)) {
		r.Read = append(r.Read, f.reads[id])
	}
	return r
}
