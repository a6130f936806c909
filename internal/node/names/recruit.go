package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxSlow is how many stalled nodes are still asked beside the chosen ones. Each holds room for the release meanwhile.
const maxSlow = registry.Copies

var errStalled = errcode.New(errcode.Unavailable, "its copy is making no progress")

// recruiter gets other nodes to keep one release, for a command that is waiting.
type recruiter struct {
	*Service
	binding wire.Binding
	files   []source.Entry
	waiting func(reason string)
	began   time.Time
	// chosen are the nodes that are being asked, and told is set for those that have the list of files.
	chosen []wire.Keeper
	told   map[wire.Addr]bool
	failed map[wire.Addr]failure
	// slow are the first that have stalled. They may only be in a step that shows no progress, such as a long sync, and
	// then every other node would stall too.
	slow []wire.Keeper
	// asked are all that have ever been chosen, with what they had then.
	asked map[wire.Addr]wire.Keeper
	// crowded is when a node first lacked room while it held some for another publish, and lastCrowded when each last did.
	crowded     time.Time
	lastCrowded map[wire.Addr]time.Time
}

// failure is why a node did not become a keeper.
type failure struct {
	at  time.Time
	err error
}

func (s *Service) newRecruiter(b wire.Binding, files []source.Entry, waiting func(reason string)) *recruiter {
	return &recruiter{
		Service: s, binding: b, files: files, waiting: waiting, began: time.Now(),
		told: map[wire.Addr]bool{}, failed: map[wire.Addr]failure{}, asked: map[wire.Addr]wire.Keeper{},
		lastCrowded: map[wire.Addr]time.Time{},
	}
}

// recruit returns once, in one round, ready reports true and count other nodes say that their copies are whole. An
// error from ready ends it.
func (r *recruiter) recruit(ctx context.Context, count int, ready func() (bool, error)) error {
	for wait := time.Millisecond; ; wait = min(2*wait, retryPause) {
		done, err := ready()
		r.recall(ctx, count)
		if err == nil && len(r.chosen) < count {
			err = r.choose(ctx, count)
		}
		if err != nil {
			return err
		}
		if len(r.chosen) < count {
			done, wait = false, pollPause/2
		}
		r.chosen = slices.DeleteFunc(r.chosen, func(node wire.Keeper) bool {
			whole, err := r.renew(ctx, node)
			if done = done && whole; err != nil {
				r.failed[node.Addr] = failure{time.Now(), err}
			}
			if errors.Is(err, errStalled) && len(r.slow) < maxSlow && !hasNode(r.slow, node) {
				r.slow = append(r.slow, node)
			}
			return err != nil
		})
		if done {
			return nil
		}
		if !pause(ctx, wait, nil) {
			return ctx.Err()
		}
	}
}

// recall renews the slow nodes' copies. One that has become whole takes the place of the node that was chosen last.
func (r *recruiter) recall(ctx context.Context, count int) {
	r.slow = slices.DeleteFunc(r.slow, func(node wire.Keeper) bool {
		if hasNode(r.chosen, node) {
			return true
		}
		whole, err := r.renew(ctx, node)
		if whole {
			r.chosen = slices.Insert(r.chosen, 0, node)
			r.chosen = r.chosen[:min(count, len(r.chosen))]
		}
		return whole || err != nil && !errors.Is(err, errStalled)
	})
}

func hasNode(nodes []wire.Keeper, node wire.Keeper) bool {
	return slices.ContainsFunc(nodes, func(other wire.Keeper) bool { return other.Addr == node.Addr })
}

// renew repeats the request to a node. It fails if that refuses, falls silent or stalls.
func (r *recruiter) renew(ctx context.Context, node wire.Keeper) (whole bool, _ error) {
	request := relyOn(r.binding, r.began)
	if !r.told[node.Addr] {
		request.Files = r.files
	}
	reply, err := r.ask(ctx, peerOf(node), wire.NameRequest{Keep: request}, callTimeout)
	if err == nil && reply.Copy == wire.CopyStalled {
		err = errStalled
	}
	r.told[node.Addr] = err == nil && reply.Copy != wire.CopyNone
	return err == nil && reply.Copy == wire.CopyWhole, err
}

// choose picks nodes until there are count, if enough can be keepers now. It fails if all the others lack the room.
func (r *recruiter) choose(ctx context.Context, count int) error {
	ask := r.catchUp
	if r.binding.Sequence == 0 && len(r.failed) > 0 { // A lost keeper may have been the majority that the tag will need.
		ask = r.withMajority
	}
	heard, err := ask(ctx, wire.NameSync{Reach: wire.ReachFleet, Keepers: true}, r.waiting)
	if err != nil {
		return err
	}
	index := registry.NewCopyIndex(heard.Keepers)
	for len(r.chosen) < count {
		beside := r.asKeeper()
		if len(r.chosen) > 0 {
			beside = r.chosen[0]
		}
		candidates := slices.DeleteFunc(index.Candidates(registry.Key(r.binding), beside), func(node wire.Keeper) bool {
			return node.Addr == r.cfg.Self || hasNode(r.chosen, node)
		})
		// Those that have never failed come first, and the rest take turns.
		slices.SortStableFunc(candidates, func(a, b wire.Keeper) int {
			return r.failed[a.Addr].at.Compare(r.failed[b.Addr].at)
		})
		i := slices.IndexFunc(candidates, func(node wire.Keeper) bool {
			last := r.failed[node.Addr]
			return last.err == nil || time.Since(last.at) > refusalTime ||
				errors.Is(last.err, errSilent) && time.Since(last.at) > unpolledTime
		})
		if i < 0 {
			return r.explain(candidates, heard)
		}
		r.chosen, r.asked[candidates[i].Addr] = append(r.chosen, candidates[i]), candidates[i]
		r.waiting(fmt.Sprintf("making a copy of %s on %s", r.binding, candidates[i].Addr))
	}
	return nil
}

// explain says why none of the candidates will do, as an error if waiting cannot help.
func (r *recruiter) explain(candidates []wire.Keeper, heard wire.NameReply) error {
	full := 0
	reason := fmt.Sprintf("no other machine answers, and %s needs a second copy; start one, or run `kettle doctor`", r.binding)
	if slices.Contains(heard.Unanswered, r.cfg.Site) { // Members without a vote are not asked, so some may be running.
		reason += "; " + noMajority(r.cfg.Site).Error()
	}
	for _, node := range candidates {
		err := r.failed[node.Addr].err
		reason = fmt.Sprintf("no other machine can keep a second copy of %s; on %s: %v", r.binding, node.Addr, err)
		if errcode.Is(err, errcode.NoSpace) && !r.awaitsRoom(node) {
			full++
		}
	}
	if full > 0 && full == len(candidates) {
		if r.everyoneAnswered(heard) {
			return errcode.New(errcode.NoSpace, "%s", reason)
		}
		reason += "; a machine that does not answer may have room"
	}
	r.waiting(reason)
	return nil
}

// awaitsRoom reports whether a node that is full should be asked again, because it holds room for a publish that may have been
// abandoned. Two that wait for each other's room give up in the end.
func (r *recruiter) awaitsRoom(node wire.Keeper) bool {
	proposed := slices.ContainsFunc(slices.Concat(r.asked[node.Addr].Copies, node.Copies), func(c wire.Copy) bool {
		known, bound := r.Service.binding(c.Key)
		return c.State >= wire.CopyStalled && c.Key != registry.Key(r.binding) && (!bound || !known.Live())
	})
	if proposed {
		r.lastCrowded[node.Addr] = time.Now()
	} else if r.failed[node.Addr].at.Sub(r.lastCrowded[node.Addr]) > 2*pollPause { // A node repeats a refusal for a while.
		return false
	}
	if r.crowded = cmp.Or(r.crowded, time.Now()); time.Since(r.crowded) > proposalLife+3*checkPause {
		return false
	}
	delete(r.failed, node.Addr)
	return true
}

// ErrNoRoomYet says that a publish would have to wait for other machines.
var ErrNoRoomYet = errcode.New(errcode.NoSpace, "no other machine can keep a second copy of these files now")

// CheckRoom fails unless some files could be published from here now: the site has its majority, and another machine could
// make the room for them. It fails with ErrNoRoomYet if waiting may help.
func (r *Reservation) CheckRoom(ctx context.Context, keys []source.Key, waiting func(reason string)) error {
	obstacle, err := r.seekRoom(ctx, keys, waiting)
	if err == nil && obstacle != "" {
		return ErrNoRoomYet
	}
	return err
}

// AwaitRoom is CheckRoom, but waits for as long as that may help.
func (r *Reservation) AwaitRoom(ctx context.Context, keys []source.Key, waiting func(reason string)) error {
	for {
		obstacle, err := r.seekRoom(ctx, keys, waiting)
		if err != nil || obstacle == "" {
			return err
		}
		waiting(obstacle)
		if !pause(ctx, pollPause/2, nil) {
			return ctx.Err()
		}
	}
}

// seekRoom returns what a publish of some files would wait for, if anything, or an error if waiting cannot help.
func (r *Reservation) seekRoom(ctx context.Context, keys []source.Key, waiting func(reason string)) (obstacle string, _ error) {
	r.grantedBy(nil)
	if err := r.copies.checkUndrained(); err != nil {
		return "", err
	}
	poll := wire.NameSync{Reach: wire.ReachFleet, Keepers: true}
	heard, err := r.catchUp(ctx, poll, waiting)
	if err != nil {
		return "", err
	}
	others := slices.DeleteFunc(slices.Clone(heard.Keepers), func(node wire.Keeper) bool { return node.Addr == r.cfg.Self })
	slices.SortFunc(others, func(a, b wire.Keeper) int { return cmp.Compare(b.Room, a.Room) })
	obstacle = "no other machine answers, and these files need a second copy; start one, or run `kettle doctor`"
	if slices.Contains(heard.Unanswered, r.cfg.Site) {
		if len(others) > 0 {
			return noMajority(r.cfg.Site).Error(), nil
		}
		return obstacle + "; " + noMajority(r.cfg.Site).Error(), nil
	}
	full := 0
	for _, node := range others {
		began := time.Now()
		_, err := r.ask(ctx, peerOf(node), wire.NameRequest{Room: &wire.RoomQuery{Keys: keys, Ticket: r.ticket}}, callTimeout)
		if err == nil || ctx.Err() != nil {
			r.grantedBy(keys, peerOf(node))
			return "", ctx.Err()
		}
		if time.Since(began) >= callTimeout { // If it still answers polls, its store may always take this long to survey.
			if now, err := r.catchUp(ctx, poll, waiting); err != nil || hasNode(now.Keepers, node) {
				return "", err
			}
		}
		// The room that a proposal takes may soon be free.
		lasting := errcode.Is(err, errcode.NoSpace) && !slices.ContainsFunc(node.Copies, func(c wire.Copy) bool {
			b, bound := r.binding(c.Key)
			return c.State != wire.CopyRefused && (!bound || !b.Live())
		})
		if lasting {
			full++
		}
		if !lasting || node.Addr == others[0].Addr {
			obstacle = fmt.Sprintf("no other machine can keep a second copy of these files; on %s: %v", node.Addr, err)
		}
	}
	if full > 0 && full == len(others) {
		if r.everyoneAnswered(heard) {
			return "", errcode.New(errcode.NoSpace, "%s", obstacle)
		}
		obstacle += "; a machine that does not answer may have room"
	}
	return obstacle, nil
}

// everyoneAnswered reports whether a reply has the keepers of every site, and of every member of this one.
func (s *Service) everyoneAnswered(heard wire.NameReply) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(heard.Unanswered) == 0 && s.site.Voteless == 0 && !slices.ContainsFunc(s.line, func(addr wire.Addr) bool {
		return !hasNode(heard.Keepers, wire.Keeper{Addr: addr})
	})
}
