package listings

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file keeps anyone from getting a private file just by knowing its digest. Files are stored and shared by digest,
// and anyone can publish a repository that lists any digest. So before a file that is private somewhere else is
// delivered under a repository's name, that repository has to serve a sample of it.
//
// The fact that a file is private travels with each of its pieces, and is on the receiver's disk before the piece is.
// A node that has any of the bytes therefore knows, in whichever site it is, and without asking anyone.

const (
	// proofPoll is the pause between queries while another member is asking the origin.
	proofPoll = 50 * time.Millisecond
	// proofRetry is the least pause after a sample that has failed.
	proofRetry = time.Second
	// proofTries is how often the origin may send other bytes, since a bit can flip on the way.
	proofTries = 3
	// A sample has from minSpans to maxSpans ranges. Each costs a request, so a small file gets one for each minSpan
	// bytes of its sample.
	minSpans, maxSpans = 4, 64
	minSpan            = 1 << 10
	spansAtOnce        = 8
)

var errOtherBytes = errors.New("the origin sent other bytes")

// OwnerOf returns the repository, bucket or server that a location belongs to.
func (s *Service) OwnerOf(loc source.Location, token string) access.Owner {
	return access.OwnerOf(s.cfg.Origin.Owner(source.Target{Repo: loc.Repo, URL: loc.URL}, token) + loc.Realm)
}

// keeperOf returns the owner who keeps a listing's files private. It is zero for a public listing, which keeps nothing
// private, whoever has had its name before.
func (s *Service) keeperOf(l source.Listing, token string) access.Owner {
	if !l.Private || l.Origin() == source.NoOrigin {
		return access.Owner{}
	}
	return s.OwnerOf(l.Locate(source.Entry{}), token)
}

// needsProof reports whether a listing must have a sample of a sealed file served before it is given the file. A
// listing gets a file's root only when some node delivers the file under it, so a matching root shows an earlier proof.
//
// A listing may still say public when its repository has just been closed. It needs no proof if its realm shows that it
// is of that repository, or if the file was there for anyone when the hub gave the listing.
func (s *Service) needsProof(l source.Listing, token string, e source.Entry, record storage.Record) bool {
	if e.Root == record.Root || len(s.gate.ledger.Owners(e.Key)) == 0 {
		return false
	}
	l.Private = l.Private || l.Realm != ""
	return s.gate.ledger.PrivateElsewhere(e.Key, s.keeperOf(l, token)) && !s.gate.wasPublic(e.Key, l.Asked)
}

// awaitProof returns once it is known that the pull's source really has a sealed file. It retries temporary failures,
// and calls waiting with the reason.
func (p *Permit) awaitProof(ctx context.Context, f File, waiting func(string)) error {
	s, loc := p.service, f.Location
	if p.deliveredHere(loc.Key, f.Record.Root) {
		return nil
	}
	sample, err := s.sampleOf(loc, f.Path)
	if err != nil {
		return vfs.Problem(err)
	}
	// A public repository's proof is not that of a private one which had its name.
	owner := s.OwnerOf(loc, p.token)
	query := wire.ProofQuery{ID: rand.Uint64(), Owner: access.OwnerOf(fmt.Sprint(owner, p.listing.Private)), Key: loc.Key}
	if loc.Origin() == source.HubOrigin && !p.listing.Private && sample.Valid() {
		query.Sample = sample
	}
	for mismatches := 0; ; {
		if proven, err := s.awaitTurn(ctx, query, waiting); proven || err != nil {
			return err
		}
		var err error
		if !p.deliveredElsewhere(ctx, loc.Key, f.Record.Root) {
			err = s.compareSample(ctx, loc, p.token, sample)
		}
		why := errcode.From(err)
		if errors.Is(err, errOtherBytes) {
			if mismatches++; mismatches < proofTries {
				continue
			}
		}
		if err == nil {
			query.Outcome = wire.ProofPassed
			return s.loop.Call(func() { s.core.Send(&query) })
		} else if !why.Passing() || mismatches == proofTries {
			query.Outcome = wire.ProofFailed
			s.loop.Post(func() { s.core.Send(&query) })
			if why.Kind == errcode.RevisionNotFound || why.Kind == errcode.Changed && loc.Key.ByAddress() {
				return err // That takes no access away, and the pull can start over.
			}
			return unproven(err)
		}
		waiting("the file is private elsewhere, so this source has to serve a sample of it: " + why.Message)
		if err := loop.Sleep(ctx, max(proofRetry, why.RetryAfter)); err != nil {
			return err
		}
	}
}

func unproven(cause error) error {
	return errcode.New(errcode.Denied, "the file is private elsewhere, and this source lists it but did not "+
		"serve it (%v); pull it from a repository that has it, with a token that may read it", cause)
}

// awaitTurn waits until the site has the proof, or until it is this node's turn to get it. A machine that
// cannot reach its site does not go to the origin alone.
func (s *Service) awaitTurn(ctx context.Context, query wire.ProofQuery, waiting func(string)) (proven bool, _ error) {
	replies := make(chan *wire.ProofReply, 1)
	s.proofReplies.Store(query.ID, replies)
	defer s.proofReplies.Delete(query.ID)
	for {
		var isolated string
		if err := s.loop.Call(func() {
			s.core.Send(&query)
			isolated = s.core.View().Isolated
		}); err != nil {
			return false, err
		}
		if isolated != "" {
			waiting("the file is private elsewhere, so this source has to serve a sample of it, but " + isolated)
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(proofRetry):
		case reply := <-replies:
			if reply.Failed {
				return false, unproven(errors.New("a machine that reaches the hub has asked it"))
			} else if reply.Proven || reply.YourTurn {
				return reply.Proven, nil
			}
			time.Sleep(proofPoll)
		}
	}
}

// proofReplies passes the coordinator's replies to the pulls that wait for them. It maps a query's ID to a channel.
type proofReplies struct{ sync.Map }

func (r *proofReplies) deliver(reply *wire.ProofReply) {
	if waiter, ok := r.Load(reply.ID); ok {
		select {
		case waiter.(chan *wire.ProofReply) <- reply:
		default:
		}
	}
}

// span is a range of a file.
type span struct{ offset, length int64 }

// spansOf returns the ranges of a file that a proof asks for, in order. The file is cut into equal parts, and one range
// lies at a random place in each, because a fine-tune shares long stretches with its public base. Together the ranges are at
// most a piece long, and small enough to keep the site within the origin bound.
func spansOf(key source.Key, seed [16]byte) []span {
	total := min(key.Size/20, key.Layout().PieceLength)
	if key.Tiny() { // It has no slack.
		total = min(max(key.Size/4, 1), key.Size)
	}
	count := min(max(total/minSpan, minSpans), maxSpans, total)
	spans := make([]span, count)
	for i := range count {
		start, end := key.Size*i/count, key.Size*(i+1)/count
		length := total*(i+1)/count - total*i/count
		random := sha256.Sum256(fmt.Append(seed[:], i))
		spans[i] = span{start + int64(binary.BigEndian.Uint64(random[:])%uint64(end-start-length+1)), length}
	}
	return spans
}

// sampleOf describes the sample of the sealed file at path. Its places are derived from the fleet key, so an outsider can
// neither predict them nor get others by trying again.
func (s *Service) sampleOf(loc source.Location, path string) (*wire.Sample, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	seed := s.host.Fingerprint(fmt.Sprint("ranges to prove\n", loc.Key))
	spans := spansOf(loc.Key, seed)
	sums := make([]digest, len(spans))
	for i, part := range spans {
		if sums[i], err = digestOf(io.NewSectionReader(file, part.offset, part.length), 0, part.length); err != nil {
			return nil, err
		}
	}
	return &wire.Sample{Repo: loc.Repo, Commit: loc.Commit, Path: loc.Path, Seed: seed, Sum: sumOf(sums)}, nil
}

func sumOf(digests []digest) digest {
	hash := sha256.New()
	for _, d := range digests {
		hash.Write(d[:])
	}
	return digest(hash.Sum(nil))
}

// compareSample asks the origin for a sample. It asks for every range before it compares any, so that the origin cannot
// tell which of them it had right.
func (s *Service) compareSample(ctx context.Context, loc source.Location, token string, sample *wire.Sample) error {
	spans := spansOf(loc.Key, sample.Seed)
	theirs := make([]digest, len(spans))
	err := s.readByRanges(ctx, loc, token, spans, theirs)
	if errcode.Is(err, errcode.Unranged) {
		err = s.readSpans(ctx, loc, token, span{0, loc.Key.Size}, spans, theirs)
	}
	if err == nil && sumOf(theirs) != sample.Sum {
		return errOtherBytes
	}
	return err
}

// readByRanges asks the origin for each span by itself. The first goes alone, to find out whether ranges work.
func (s *Service) readByRanges(ctx context.Context, loc source.Location, token string, spans []span, sums []digest) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(spansAtOnce)
	for i, part := range spans {
		read := func() error { return s.readSpans(ctx, loc, token, part, spans[i:i+1], sums[i:]) }
		if i > 0 {
			group.Go(read)
		} else if err := read(); err != nil {
			return err
		}
	}
	return group.Wait()
}

// readSpans asks the origin for one range, and hashes some spans that lie in it.
func (s *Service) readSpans(
	ctx context.Context, loc source.Location, token string, asked span, spans []span, sums []digest,
) error {
	body, err := s.cfg.Origin.Open(ctx, loc, token, asked.offset, asked.length)
	if err != nil {
		return err
	}
	body = httpclient.Steady(body)
	defer func() { _ = body.Close() }()
	at := asked.offset
	for i, part := range spans {
		if sums[i], err = digestOf(body, part.offset-at, part.length); err != nil {
			return err
		}
		at = part.offset + part.length
	}
	s.loop.Post(func() { s.host.Sampled(at - asked.offset) })
	return nil
}

type digest = [sha256.Size]byte

// digestOf skips some bytes, and returns the SHA-256 of the length bytes that follow.
func digestOf(r io.Reader, skip, length int64) (sum digest, err error) {
	hash := sha256.New()
	if _, err = io.CopyN(io.Discard, r, skip); err == nil {
		_, err = io.CopyN(hash, r, length)
	}
	return digest(hash.Sum(nil)), err
}
