package node

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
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
	// proofSilence is how long a coordinator may ignore a query before it is taken to be of an older version.
	proofSilence = 3 * time.Second
	// proofTimeout bounds one request for a piece, and proofRetry is the least pause after one that failed.
	proofTimeout = time.Minute
	proofRetry   = time.Second
	// proofTries is how often the origin may send other bytes, since a bit can flip on the way.
	proofTries = 3
)

var errOtherBytes = errors.New("the origin sent other bytes")

// ownerOf returns the repository, bucket or server that a location belongs to.
func (n *Node) ownerOf(loc source.Location, token string) access.Owner {
	return access.OwnerOf(n.resolver.origin.Owner(source.Target{Repo: loc.Repo, URL: loc.URL}, token))
}

// needsProof reports whether a location must serve a sample of a sealed file before the file is delivered from it. A
// listing gets a file's root only when some node delivers the file under it, so a matching root shows an earlier proof.
func (n *Node) needsProof(loc source.Location, token string, record storage.Record) bool {
	return loc.Root != record.Root && n.gate.ledger.PrivateElsewhere(loc.Key, n.ownerOf(loc, token))
}

// awaitProof returns once some member of the site has seen the location serve a sample of the sealed file at path. It
// retries temporary failures, and calls waiting with the reason.
func (n *Node) awaitProof(ctx context.Context, loc source.Location, token, path string, waiting func(string)) error {
	query := wire.ProofQuery{ID: rand.Uint64(), Owner: n.ownerOf(loc, token), Key: loc.Key}
	for mismatches := 0; ; {
		if proven, err := n.awaitTurn(ctx, query); proven || err != nil {
			return err
		}
		err := n.compareSample(ctx, loc, token, path)
		if err == nil {
			query.Outcome = wire.ProofPassed
			return n.loop.Call(func() { n.core.Send(&query) })
		}
		why := errcode.From(err)
		if errors.Is(err, errOtherBytes) {
			mismatches++
			if mismatches < proofTries {
				continue
			}
		}
		if why.Kind == errcode.Disk {
			return err
		} else if !why.Passing() || mismatches == proofTries {
			query.Outcome = wire.ProofFailed
			n.loop.Post(func() { n.core.Send(&query) })
			return errcode.New(errcode.Denied, "the file is private elsewhere, and this source lists it but did not "+
				"serve it (%v); pull it from a repository that has it, with a token that may read it", err)
		}
		waiting("the file is private elsewhere, so this source has to serve a piece of it: " + why.Message)
		if err := sleep(ctx, max(proofRetry, why.RetryAfter)); err != nil {
			return err
		}
	}
}

// awaitTurn waits until the site has the proof, or until it is this node's turn to get it.
func (n *Node) awaitTurn(ctx context.Context, query wire.ProofQuery) (proven bool, _ error) {
	replies := make(chan *wire.ProofReply, 1)
	n.proofReplies.Store(query.ID, replies)
	defer n.proofReplies.Delete(query.ID)
	for heard := time.Now(); time.Since(heard) < proofSilence; {
		var noCoordinator bool
		err := n.loop.Call(func() {
			noCoordinator = n.core.WhyNoCoordinator() != ""
			n.core.Send(&query)
		})
		if err != nil {
			return false, err
		}
		if noCoordinator { // A machine that cannot reach its site does not go to the origin alone.
			heard = time.Now()
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(proofRetry):
		case reply := <-replies:
			if reply.Proven || reply.YourTurn {
				return reply.Proven, nil
			}
			heard = time.Now()
			time.Sleep(proofPoll)
		}
	}
	return false, nil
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

// sample returns the range of a file that a proof asks for. The range is derived from the fleet key, so an outsider can
// neither predict it nor get another by trying again. It is at most a piece long, and small enough to keep the site
// within the origin bound. It avoids the start of the file, which holds a header that is easy to guess.
func (n *Node) sample(key source.Key) (offset, length int64) {
	length = min(key.Size/20, key.Layout().PieceLength)
	if key.Tiny() { // It has no slack.
		length = max(key.Size/4, 1)
	}
	random := n.fingerprint("piece to prove\n" + key.String()) // No token has a line break.
	first := min(length, key.Size-length)
	return first + int64(binary.BigEndian.Uint64(random[:])%uint64(key.Size-length-first+1)), length
}

// compareSample asks the origin for the sample, and compares it with the sealed file at path.
func (n *Node) compareSample(ctx context.Context, loc source.Location, token, path string) error {
	offset, length := n.sample(loc.Key)
	file, err := os.Open(path)
	if err != nil {
		return diskProblem(vfs.Problem(err))
	}
	defer func() { _ = file.Close() }()
	ours, err := digestOf(io.NewSectionReader(file, offset, length), 0, length)
	if err != nil {
		return diskProblem(vfs.Problem(err))
	}

	timed, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	var skip int64
	body, err := n.resolver.origin.Open(timed, loc, token, offset, length)
	if errcode.Is(err, errcode.Unranged) {
		skip = offset
		body, err = n.resolver.origin.Open(ctx, loc, token, 0, loc.Key.Size)
	}
	if err != nil {
		return err
	}
	defer func() { _ = body.Close() }()
	theirs, err := digestOf(body, skip, length)
	if err != nil {
		return err
	}
	n.loop.Post(func() { n.counters.received.Origin += skip + length })
	if theirs != ours {
		return errOtherBytes
	}
	return nil
}

// digestOf skips some bytes, and returns the SHA-256 of the length bytes that follow.
func digestOf(r io.Reader, skip, length int64) (sum [sha256.Size]byte, err error) {
	hash := sha256.New()
	if _, err = io.CopyN(io.Discard, r, skip); err == nil {
		_, err = io.CopyN(hash, r, length)
	}
	return [sha256.Size]byte(hash.Sum(nil)), err
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
