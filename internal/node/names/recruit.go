package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxSlow is how many stalled nodes are still asked beside the chosen ones. Each holds room for the release meanwhile.
const maxSlow = registry.Copies

var (
	errStalled = errcode.New(errcode.Unavailable, "its copy is making no progress; mend its disk or its links, or stop its daemon")
	errCrowded = errcode.New(errcode.Unavailable, "its room is reserved for another publish, until that ends")
)

// recruiter gets other nodes to keep one release, for a command that is waiting.
type recruiter struct {
	*Service
	binding wire.Binding
	// files are those of the whole release, or nil. Size is that of those which are to be kept.
	files []source.Entry
	size  int64
	// mayKeep is set if this machine can be chosen as any other, and handsOver if it is to give up its own copy afterwards.
	mayKeep, handsOver bool
	waiting            func(reason string)
	began              time.Time
	// round is when the last round of requests began.
	round time.Time
	// chosen are the nodes that are being asked, and told is set for those that have the list of files.
	chosen []wire.Keeper
	told   map[wire.Addr]bool
	failed map[wire.Addr]failure
	// slow are the first that have stalled. They may only be in a step that shows no progress, such as a long sync, and
	// then every other node would stall too.
	slow []wire.Keeper
	// asked are all that have ever been chosen, and askedAgain those that have had a second chance for the sake of their racks.
	asked      map[wire.Addr]wire.Keeper
	askedAgain map[wire.Addr]bool
	// steps has what each of those is doing, in the user's words, and said is the last reason that was given.
	steps map[wire.Addr]string
	said  string
	// awaitsRoom has each one's last [wire.KeepReply.AwaitsRoom].
	awaitsRoom map[wire.Addr]string
	// gauges has how much of the files each has had.
	gauges map[wire.Addr]gauge
	// trial is nil unless a chosen node has a challenger. Challenged are those that have had their turn for one.
	trial      *trial
	challenged map[wire.Addr]bool
	// trials has an element while this recruiter, or another of the same publish, has a trial. LongLists has one for each that
	// any of them is sending.
	trials, longLists chan struct{}
	// begun, if set, returns the machines that are taking the files already.
	begun func() []wire.Addr
	// crowded is when a node first lacked room while it held some for another publish.
	crowded time.Time
	// twoRacks is set if one rack will not do while the site has another. Settled is the node with which it had to, until reconsider.
	twoRacks bool
	settled  *wire.Keeper
	// sawAbsentRack is set once the coordinator has named a rack that does not answer, which the register need not have.
	sawAbsentRack bool
}

// failure is why a node did not become a keeper.
type failure struct {
	at  time.Time
	err error
}

func (s *Service) newRecruiter(b wire.Binding, files []source.Entry, waiting func(reason string)) *recruiter {
	return &recruiter{
		Service: s, binding: b, files: files, size: sizeOf(filesOfShare(b, files)), waiting: waiting, began: time.Now(),
		told: map[wire.Addr]bool{}, failed: map[wire.Addr]failure{}, asked: map[wire.Addr]wire.Keeper{}, askedAgain: map[wire.Addr]bool{},
		steps: map[wire.Addr]string{}, awaitsRoom: map[wire.Addr]string{}, gauges: map[wire.Addr]gauge{}, challenged: map[wire.Addr]bool{},
		trials: make(chan struct{}, 1), longLists: make(chan struct{}, longListsAtOnce),
	}
}

// recruit returns once, in one round, ready reports true and count other nodes say that their copies are whole. An
// error from ready ends it.
func (r *recruiter) recruit(ctx context.Context, count int, ready func() (bool, error)) error {
	for wait := time.Millisecond; ; wait = min(wait+wait/8, retryPause) { // So the last pause adds an eighth at most.
		r.round = time.Now()
		done, err := ready()
		r.recall(ctx, count)
		if err == nil && len(r.chosen) < count {
			err = r.choose(ctx, count)
		}
		if err != nil {
			return err
		}
		if len(r.chosen) < count {
			done, wait = false, beatPause/2
		}
		step := ""
		r.chosen = slices.DeleteFunc(slices.Clone(r.chosen), func(node wire.Keeper) bool { // A renewal reads the old list.
			whole, err := r.renew(ctx, node)
			if !whole && err == nil {
				step = cmp.Or(step, r.describeStep(node.Addr))
			}
			if done = done && whole; err != nil {
				r.failed[node.Addr] = failure{time.Now(), err}
			}
			if errors.Is(err, errStalled) && len(r.slow) < maxSlow && !hasNode(r.slow, node) {
				r.slow = append(r.slow, node)
			}
			return err != nil
		})
		if done {
			r.concludeTrial()
			return nil
		}
		if isProposal := r.binding.Sequence == 0; isProposal && step != "" { // Only a proposal can be taken back from the loser.
			r.challenge(ctx)
		}
		if step != "" && len(r.chosen) == count {
			r.say(step)
		}
		if !pause(ctx, wait, nil) {
			return ctx.Err()
		}
	}
}

func (r *recruiter) describeStep(addr wire.Addr) string {
	if reason := r.awaitsRoom[addr]; reason != "" {
		return fmt.Sprintf("%s, where %s", r.steps[addr], reason)
	}
	if percent := 100 * r.gauges[addr].last.held / max(r.size, 1); percent > 0 {
		return fmt.Sprintf("%s, which has %d%%", r.steps[addr], percent)
	}
	return r.steps[addr]
}

// say gives the reason for waiting, if that has changed.
func (r *recruiter) say(reason string) {
	if reason = r.WithTrouble(reason); reason != r.said {
		r.said = reason
		r.waiting(reason)
	}
}

// recall renews the slow nodes' copies. One that has become whole takes the place of the node in its rack, or of the one chosen last.
func (r *recruiter) recall(ctx context.Context, count int) {
	r.slow = slices.DeleteFunc(r.slow, func(node wire.Keeper) bool {
		if hasNode(r.chosen, node) {
			return true
		}
		whole, err := r.renew(ctx, node)
		if whole {
			if len(r.chosen) > 1 && registry.SameRack(node, r.chosen[0]) && !registry.SameRack(node, r.chosen[1]) {
				r.chosen = r.chosen[1:]
			}
			r.chosen = slices.Insert(r.chosen, 0, node)
			r.chosen = r.chosen[:min(count, len(r.chosen))]
			r.reconsider(count) // Another rack may have been awaited.
		}
		return whole || err != nil && !errors.Is(err, errStalled)
	})
}

func hasNode(nodes []wire.Keeper, node wire.Keeper) bool {
	return slices.ContainsFunc(nodes, func(other wire.Keeper) bool { return other.Addr == node.Addr })
}

// request returns what each keeper is asked.
func (r *recruiter) request() *wire.KeepCopy {
	request := relyOn(r.binding, r.began)
	request.Site = r.cfg.Site
	return request
}

// renew repeats the request to a node. It fails if that refuses, falls silent or stalls.
func (r *recruiter) renew(ctx context.Context, node wire.Keeper) (whole bool, _ error) {
	request := r.request()
	request.Measure = time.Since(r.gauges[node.Addr].last.at) >= measurePause
	var reply wire.KeepReply
	var err error
	if r.told[node.Addr] {
		reply, err = call.Node(ctx, r.calls, peerOf(node), request)
	} else {
		reply, err = r.tell(ctx, node, request)
	}
	r.told[node.Addr] = err == nil && reply.Copy != wire.CopyNone
	if request.Measure && reply.Copy == wire.CopyFilling {
		r.gauges[node.Addr] = r.gauges[node.Addr].with(reading{reply.Held, time.Now()})
	}
	switch r.awaitsRoom[node.Addr] = reply.AwaitsRoom; {
	case err == nil && reply.Copy == wire.CopyStalled:
		err = errStalled
	case err == nil && r.handsOver && mayMiscount(reply, r.binding, r.files):
		err = errMiscounts
	case reply.Crowded && errcode.Is(err, errcode.NoSpace):
		// The other publish may have been abandoned. Two that wait for each other's room give up in the end.
		if r.crowded = cmp.Or(r.crowded, time.Now()); time.Since(r.crowded) < proposalLife+3*checkPause {
			err = errCrowded
		}
	}
	if err == nil && errors.Is(r.failed[node.Addr].err, call.ErrSilent) { // It is back, and may restart again.
		delete(r.askedAgain, node.Addr)
	}
	return err == nil && reply.Copy == wire.CopyWhole, err
}

// placement returns the question of whom to ask next, for a copy beside this machine's.
func (r *recruiter) placement() wire.PlaceCopy {
	query := r.newPlacement(r.binding, r.size)
	query.Hints.Handover = r.handsOver
	if r.mayKeep {
		query.Except = nil
	}
	if query.Except = slices.AppendSeq(query.Except, maps.Keys(r.asked)); r.begun != nil {
		query.Hints.Begun = r.begun()
	}
	return query
}

// choose picks nodes until there are count, if enough can be keepers now. It fails if all the others lack the room.
func (r *recruiter) choose(ctx context.Context, count int) error {
	for len(r.chosen) < count {
		query := r.placement()
		if len(r.chosen) > 0 {
			query.Beside, query.Hints.Second = r.chosen[0], true
		}
		if r.settled != nil { // It comes before any machine of another site.
			query.Except = slices.DeleteFunc(query.Except, func(addr wire.Addr) bool { return addr == r.settled.Addr })
		}
		placed, err := r.place(ctx, query, r.say)
		if err != nil {
			return err
		}
		// Those that have never been asked come first, and the rest take turns.
		candidates := slices.DeleteFunc(placed.Candidates, func(node wire.Keeper) bool {
			return node.Addr == r.cfg.Self && !r.mayKeep || hasNode(r.chosen, node) || !r.mayRelyOn(node)
		})
		where := "other machine"
		offersRack := func(node wire.Keeper) bool { return inOtherRack(node, query.Beside) && !r.failed[node.Addr].retires() }
		if r.twoRacks && len(r.chosen) == count-1 && slices.ContainsFunc(candidates, offersRack) {
			where = "machine in another rack"
			unasked := func(node wire.Keeper) bool {
				return registry.SameRack(node, query.Beside) && r.failed[node.Addr].err == nil
			}
			if slices.ContainsFunc(candidates, unasked) { // Other sites come only after that one, so their silence does not matter.
				placed.Unanswered = slices.DeleteFunc(placed.Unanswered, func(site string) bool { return site != query.Beside.Site })
			}
			candidates = slices.DeleteFunc(candidates, func(node wire.Keeper) bool {
				return registry.SameRack(node, query.Beside) || r.failed[node.Addr].retires() && !r.failed[node.Addr].over()
			})
		}
		slices.SortStableFunc(candidates, func(a, b wire.Keeper) int { return r.failed[a.Addr].at.Compare(r.failed[b.Addr].at) })
		i := slices.IndexFunc(candidates, func(node wire.Keeper) bool { return r.failed[node.Addr].over() })
		if i < 0 {
			return r.explain(where, candidates, len(placed.Unanswered) == 0)
		}
		node, now := candidates[i], true
		if len(r.chosen) == count-1 && registry.SameRack(node, query.Beside) {
			node, now = r.preferOtherRack(node, placed.Apart)
		}
		if !now {
			return nil
		}
		r.enlist(node, hasNode(placed.Keepers, node))
	}
	return nil
}

// preferOtherRack returns whom to ask in place of a node that would leave both copies in one rack, or false if it is better to wait.
// A node of another rack that has broken off may only be restarting, so it is asked once more.
func (r *recruiter) preferOtherRack(near wire.Keeper, absent wire.Addr) (_ wire.Keeper, now bool) {
	if absent.IsValid() {
		clear(r.askedAgain)
		r.sawAbsentRack = true
		r.say(fmt.Sprintf("%s needs a copy in another rack, and %s does not answer; bring it back, or run `kettle give-up` if it is lost",
			r.binding, absent))
		return near, false
	}
	for addr, f := range r.failed {
		node := r.asked[addr]
		refused := errcode.Is(f.err, errcode.NoSpace) || errcode.Is(f.err, errcode.Invalid) || errors.Is(f.err, errStalled)
		if !refused && !r.askedAgain[addr] && node.Site == near.Site && node.Rack != near.Rack {
			r.askedAgain[addr] = time.Since(f.at) > beatPause
			return node, r.askedAgain[addr]
		}
	}
	if r.settled != nil && registry.SameRack(near, *r.settled) && !hasNode(r.chosen, *r.settled) {
		near = *r.settled
	}
	return near, true
}

// reconsider has the last of count nodes chosen again, if both copies are in one rack. Another may have come back meanwhile.
func (r *recruiter) reconsider(count int) {
	if !r.twoRacks || len(r.chosen) < count {
		return
	}
	pair := append([]wire.Keeper{r.asKeeper()}, r.chosen...)[count-1:]
	isOther := func(rack string) bool { return rack != pair[0].Rack }
	if registry.SameRack(pair[0], pair[1]) && (r.sawAbsentRack || slices.ContainsFunc(slices.Collect(maps.Values(r.replica.Racks())), isOther)) {
		r.chosen, r.settled = r.chosen[:count-1], &pair[1]
		delete(r.failed, r.settled.Addr)
	}
}

// enlist adds a node to those that are being asked.
func (r *recruiter) enlist(node wire.Keeper, hasCopy bool) {
	r.chosen, r.asked[node.Addr] = append(r.chosen, node), node
	if r.settled != nil && r.settled.Addr == node.Addr {
		r.settled = nil
	}
	if hasCopy {
		r.steps[node.Addr] = fmt.Sprintf("checking the copy of %s on %s", r.binding, node.Addr)
	} else {
		r.steps[node.Addr] = r.describeCopy(node.Addr)
	}
}

func (r *recruiter) describeCopy(addr wire.Addr) string {
	return fmt.Sprintf("making a copy of %s on %s", r.binding, addr)
}

// retires reports whether the node is drained or its disk is failing, so that it does not make its rack count.
func (f failure) retires() bool {
	return errcode.Is(f.err, errcode.Invalid) || errcode.Is(f.err, errcode.Disk)
}

// over reports whether the node should be asked again. One that has tried and failed is left alone for longest.
func (f failure) over() bool {
	switch {
	case f.err == nil:
		return true
	case errors.Is(f.err, call.ErrSilent), errors.Is(f.err, errCrowded), errcode.Is(f.err, errcode.Invalid): // The last is drained.
		return time.Since(f.at) > beatPause
	}
	return time.Since(f.at) > refusalTime
}

// explain says why none of the candidates will do, as an error if waiting cannot help.
func (r *recruiter) explain(where string, candidates []wire.Keeper, everyoneAnswers bool) error {
	isFull := func(node wire.Keeper) bool { return errcode.Is(r.failed[node.Addr].err, errcode.NoSpace) }
	retires := func(node wire.Keeper) bool { return r.failed[node.Addr].retires() }
	aside := ""
	if i := slices.IndexFunc(candidates, retires); i >= 0 && slices.ContainsFunc(candidates, isFull) {
		aside = fmt.Sprintf("; on %s: %v", candidates[i].Addr, r.failed[candidates[i].Addr].err)
		candidates = slices.DeleteFunc(candidates, retires)
	}
	full := 0
	reason := fmt.Sprintf("no other lasting machine answers, and %s needs a second copy; start one, or run `kettle doctor`", r.binding)
	for _, node := range candidates {
		err := r.failed[node.Addr].err
		if readers := r.awaitsRoom[node.Addr]; readers != "" && errors.Is(err, errStalled) {
			err = errors.New(readers)
		}
		if isFull(node) {
			if full++; node.Addr != candidates[0].Addr {
				continue // Any other reason says more.
			}
		}
		reason = fmt.Sprintf("no %s can keep a second copy of %s; on %s: %v", where, r.binding, node.Addr, err)
	}
	if reason += aside; full > 0 && full == len(candidates) {
		if everyoneAnswers {
			return errcode.New(errcode.NoSpace, "%s", reason)
		}
		reason += "; a machine that does not answer may have room"
	}
	r.say(reason)
	return nil
}

// place asks the coordinator where a copy should go, and waits for as long as there is none.
func (s *Service) place(ctx context.Context, query wire.PlaceCopy, waiting func(reason string)) (reply wire.PlaceReply, err error) {
	err = retry(ctx, waiting, func() (err error) {
		reply, err = call.Coordinator(ctx, s.calls, &query)
		return err
	})
	return reply, err
}

// retry calls try until that succeeds, or fails for good.
func retry(ctx context.Context, waiting func(reason string), try func() error) error {
	for said := ""; ; {
		err := try()
		switch {
		case err == nil || !errcode.From(err).Passing():
			return err
		case ctx.Err() == nil && err.Error() != said:
			said = err.Error()
			waiting(said)
		}
		if !pause(ctx, retryPause, nil) {
			return ctx.Err()
		}
	}
}
