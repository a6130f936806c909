package trial

import (
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// The times that Kettle promises.
const (
	// grace is how much longer than its floor a call may take.
	grace     = 10 * time.Second
	accessLag = time.Minute
	// branchLag is the site's five seconds, the endpoint's five, and a lookup.
	branchLag = 12 * time.Second
	// memoryLag is the site's longest pause between attempts, and the endpoint's second.
	memoryLag = 4 * time.Second
	// redial is how long daemons take to find each other after a cut.
	redial = 2 * time.Second
	// rejoin is how long a daemon that has restarted takes to be a voter again.
	rejoin = grace / 2
	// linger is how long the endpoint goes on fetching for a client that has left.
	linger = 2 * time.Second
)

// promises are what every call is held to. Each function reports whether a call kept its promise.
var promises = []struct {
	text string
	kept func(*record, *call) bool
}{
	{"a command ends by itself, and says why if it fails", (*record).ends},
	{"a caller gets exactly the files of one version", (*record).rightFiles},
	{"a pull that fails leaves only whole files", (*record).wholeFiles},
	{"a pull removes only what it is told to prune", (*record).leavesTheRest},
	{"small files and copies are the user's own", (*record).ownFiles},
	{"private weights are hidden from other users", (*record).hidden},
	{"private names are hidden from other users", (*record).discreet},
	{"a held folder is read-only", func(_ *record, c *call) bool { return !c.writable }},
	{"the cache's branch names the commit that was pulled", (*record).rightRef},
	{"what is absent, or is asked for by a web page, is refused", (*record).refusesNonsense},
	{"a release has one identifier", (*record).oneIdentifier},
	{"a branch means a commit that it named lately", (*record).freshCommit},
	{"memory stands in only for a hub that is failing", (*record).memoryInOutage},
	{"a caller gets only what the hub lately let it read", (*record).hadAccess},
	{"what is only added as private is served to nobody", (*record).offered},
	{"an outage does not undo a refusal", (*record).staysRefused},
	{"only operators manage, and only publishers publish", (*record).hadRights},
	{"a tag means what was published under it", (*record).rightTag},
	{"a published name is not denied", (*record).notDenied},
	{"a drained machine leaves two keepers behind", (*record).leavesKeepers},
	{"a caller who may read is not refused", (*record).notRefused},
	{"a caller who may not read is told so", (*record).toldNo},
	{"a pin outlasts the hub's refusal", (*record).servesPins},
	{"a pinned release is not removed", (*record).sparesPins},
	{"rm removes a release that nothing protects", (*record).removes},
	{"a machine keeps to its --download-rate", (*record).keepsToRate},
	{"a call that has a source succeeds", (*record).succeeds},
	{"a call that has a source takes at most its floor and ten seconds", (*record).inTime},
}

// judge holds the calls that have ended since the last time to the promises. No call may be under way.
func (r *record) judge(hub history.HubLog) {
	for _, c := range r.calls[r.judged:] {
		for _, promise := range promises {
			if !promise.kept(r, c) {
				r.fail(promise.text, "%v", c)
			}
		}
	}
	r.judged = len(r.calls)
	r.judgeOrigin(hub)
	r.judgeDemand(hub)
}

func (r *record) ends(c *call) bool {
	crashed := strings.Contains(c.said, "\ngoroutine ")
	return !crashed && (c.ok() || c.quit || c.Do == "look" && c.code != killed || c.code != killed && c.said != "")
}

func (r *record) rightFiles(c *call) bool {
	return !c.ok() || c.got == nil || c.gave.Files != nil || r.spoiled(c, span{c.from, c.read}) ||
		c.Do == "path" && r.unheld(c, span{c.from, c.read}) ||
		c.Target == bareURL && r.happened(anyMachine, span{0, c.to}, "hub-flip-bit") // It has no digest.
}

func (r *record) wholeFiles(c *call) bool {
	if c.ok() || !c.fresh || c.Target == bareURL || r.spoiled(c, span{c.from, c.read}) {
		return true
	}
	right := map[string]bool{}
	for _, version := range r.versions(c.Target) {
		for _, e := range version.Files {
			if digest, found := c.got[e.Path]; found {
				right[e.Path] = right[e.Path] || digest == e.SHA256
			}
		}
	}
	for _, whole := range right {
		if !whole {
			return false
		}
	}
	return true
}

// leavesTheRest is about the files in a pull's folder that are not among those that it wanted.
func (r *record) leavesTheRest(c *call) bool {
	if c.gave.Files == nil || r.spoiled(c, span{c.from, c.read}) {
		return true
	}
	// Only an unmodified file of another revision may be pruned.
	stale := map[history.Entry]bool{}
	for _, version := range r.versions(c.Target) {
		for _, e := range version.Files {
			file := history.Entry{Path: e.Path, SHA256: e.SHA256}
			was, seen := stale[file]
			stale[file] = (was || !seen) && (c.commit == "" || version.Commit != c.commit)
		}
	}
	for path, digest := range c.before {
		replaced := slices.ContainsFunc(c.gave.Files, func(e history.Entry) bool { return e.Path == path })
		pruned := slices.Contains(c.Flags, "--prune") && stale[history.Entry{Path: path, SHA256: digest}]
		scratch := strings.HasPrefix(filepath.Base(path), ".") // A pull that was killed has left it.
		if c.got[path] != digest && !replaced && !pruned && !scratch {
			return false
		}
	}
	return true
}

func (r *record) ownFiles(c *call) bool {
	return !slices.ContainsFunc(c.gave.Files, func(e history.Entry) bool {
		return (e.Size < mib || slices.Contains(c.Flags, "--copy")) && slices.Contains(c.shared, e.Path)
	})
}

// hidden is about a repository that has been private for as long as the fleet has known of it.
func (r *record) hidden(c *call) bool {
	own := c.Do == "pull" && r.trial.Shapes[c.Target].Size < mib
	return !r.delivered(c) || !c.exposed || own || !c.wants(shard) ||
		r.mayRead(c.Target, "", span{r.firstAsked(c.Target), c.read})
}

// discreet is about the same repositories, and a user who has never held them on that machine.
func (r *record) discreet(c *call) bool {
	return c.User == root || !slices.ContainsFunc(repos, func(repo string) bool {
		since := span{r.firstAsked(repo), c.to}
		return strings.Contains(c.shown, repo) && !r.mayRead(repo, "", since) && !r.called(since, func(own *call) bool {
			return own.User == c.User && own.on == c.on && own.Target == repo && (own.Do == "path" || own.Do == "run")
		})
	})
}

// rightRef is about a pull into the cache, by the branch, that had the cache to itself. A remembered answer takes no branch back.
func (r *record) rightRef(c *call) bool {
	age := func(commit string) int {
		return slices.IndexFunc(r.heads[c.Target], func(h head) bool { return h.Commit == commit })
	}
	stays := c.remembered && age(c.ref) > age(c.commit) && r.called(span{0, c.from}, func(earlier *call) bool {
		return earlier.on == c.on && earlier.User == c.User && earlier.Target == c.Target && (earlier.commit == c.ref || earlier.quit)
	})
	return !c.ok() || c.Do != "pull" || !c.Cache || c.By != "" || c.ref == c.commit || stays ||
		r.called(span{c.from, c.read}, func(other *call) bool { return other != c && other.Cache && other.on == c.on })
}

func (r *record) refusesNonsense(c *call) bool {
	return c.Do != "miss" && c.Do != "trespass" || c.refused() ||
		!c.ok() && (r.troubled(c.back(memoryLag)) || !r.connected(c.on, c.on, c.span) || c.Do == "miss" && r.pinMayBeAway(c))
}

// pinMayBeAway reports whether a call's target has been pinned, and some machine that could say more of that is off.
func (r *record) pinMayBeAway(c *call) bool {
	return r.pinned(c) && r.happened(anyMachine, c.span, power...)
}

// firstAsked returns the time before which no daemon can have heard from the hub about a target.
func (r *record) firstAsked(target string) time.Duration {
	first := forever
	for _, c := range r.calls {
		if c.Target == target {
			first = min(first, c.from)
		}
	}
	return first
}

// lately returns the span in which the hub may have given the word that a call relies on.
func (r *record) lately(c *call) span {
	if c.remembered {
		return span{r.firstAsked(c.Target), c.to}
	}
	return span{max(c.from-accessLag, r.firstAsked(c.Target)), c.to}
}

func (r *record) oneIdentifier(c *call) bool {
	if !verbs[c.Do].gets {
		return !c.ok() || c.gotID == c.id
	}
	if c.hashed != "" && c.hashed != c.gotID && !r.spoiled(c, span{c.from, c.read}) {
		return false
	}
	return c.gotID == "" || c.gave.Files == nil || !r.called(span{0, forever}, func(other *call) bool {
		return other.gotID != "" && other.gave.Files != nil && (other.Target == bareURL) == (c.Target == bareURL) &&
			slices.Equal(other.gave.Files, c.gave.Files) != (other.gotID == c.gotID)
	})
}

// delivered reports whether a call got something of the hub's.
func (r *record) delivered(c *call) bool { return c.gave.Files != nil && r.heads[c.Target] != nil }

func (r *record) freshCommit(c *call) bool {
	return !r.delivered(c) || c.By != "" || c.remembered || r.was(c.Target, c.back(branchLag), func(h head) bool {
		return slices.Equal(c.wanted(h.Release).Files, c.gave.Files)
	})
}

// pinned reports whether an operator may have pinned a call's target while it was public, which keeps it so.
func (r *record) pinned(c *call) bool {
	return r.called(span{0, c.to}, func(pin *call) bool {
		return pin.Do == "pin" && pin.Target == c.Target && pin.User == root
	}) && r.mayRead(c.Target, "", span{0, c.to})
}

func (r *record) memoryInOutage(c *call) bool {
	return !r.delivered(c) || !c.remembered || r.hubFailed(c.back(memoryLag)) || r.pinned(c)
}

// mayRead reports whether the hub let a token read a target at some moment of a span, and barred whether it did not.
func (r *record) mayRead(target, token string, during span) bool {
	return r.was(target, during, func(h head) bool { return slices.Contains(h.readers, token) })
}

func (r *record) barred(target, token string, during span) bool {
	return r.was(target, during, func(h head) bool { return !slices.Contains(h.readers, token) })
}

func (r *record) hadAccess(c *call) bool {
	return !r.delivered(c) || r.pinned(c) || r.was(c.Target, r.lately(c), func(h head) bool {
		return slices.Contains(h.readers, c.Token) || h.gated && c.Do == "tree"
	})
}

func (r *record) offered(c *call) bool {
	return c.Target != checkpoint || c.gave.Files == nil || r.called(span{0, c.to}, func(offer *call) bool {
		public := offer.Do == "add" && len(offer.Flags) == 0 && offer.code != denied || offer.Do == "publish"
		return public && offer.asked.Commit == c.asked.Commit
	})
}

// toldNo holds that such a caller is refused, and not left to wait or given some other error.
func (r *record) toldNo(c *call) bool {
	asks := verbs[c.Do].gets && c.Do != "prefetch" && c.By != "id" && r.heads[c.Target] != nil
	// A web seed is asked by identifier, which a machine that is off may have added.
	unsure := c.Do == "webseed" && c.code == timedOut && c.to-c.from < c.timeout && r.formerMemberIsOff(c.span)
	return !asks || unsure || c.ok() || c.refused() || c.quit || r.mayRead(c.Target, c.Token, r.lately(c)) ||
		r.troubled(c.back(memoryLag)) || !r.connected(c.on, c.on, c.span) || r.pinned(c)
}

func (r *record) sparesPins(c *call) bool {
	return c.Do != "rm" || !c.ok() || !r.called(span{0, c.from}, func(pin *call) bool {
		return pin.on == c.on && pin.Target == c.Target && r.stillPins(pin, c.span)
	})
}

// removes is about a repository that is not pinned, held or being pulled, on a machine that has had no trouble.
func (r *record) removes(c *call) bool {
	if c.Do != "rm" || c.User != root || len(c.Flags) > 0 || c.quit || !slices.Contains(repos, c.Target) ||
		r.troubled(c.back(memoryLag)) || r.happened(c.on, span{0, c.to}, damage...) {
		return true
	}
	protected := r.called(span{0, c.read}, func(other *call) bool {
		unpinned := r.called(span{other.to, c.from}, func(unpin *call) bool {
			return unpin.Do == "unpin" && unpin.ok() && unpin.on == c.on && unpin.Target == c.Target &&
				unpin.from > other.to && unpin.to < c.from
		})
		pins := other.Do == "pin" && other.Target == c.Target && !unpinned
		uses := other.to > c.from-linger-time.Second && (other.endpoint() || other.Do == "prefetch") ||
			other.to > c.from || other.quit
		return other.on == c.on && (pins || other.Do == "path" || verbs[other.Do].gets && uses)
	})
	return protected || c.code == notFound || c.ok() && c.shown == ""
}

// stillPins reports whether a call made a pin that was in force throughout a span.
func (r *record) stillPins(pin *call, during span) bool {
	since := span{pin.from, during.to}
	return pin.Do == "pin" && pin.ok() && pin.to < during.from && !r.happened(pin.on, since, amnesia...) &&
		!r.called(since, func(other *call) bool { return other.Do == "unpin" && other.on == pin.on })
}

// protects reports whether a machine had a pin or a hold, throughout a span, on what an earlier call was given.
func (r *record) protects(c *call, during span) bool {
	if c.gave.Files == nil || c.to > during.from || r.happened(c.on, span{c.from, during.to}, damage...) {
		return false
	}
	if c.Do == "path" {
		return !c.brief() && !r.unheld(c, span{c.from, during.to})
	}
	return c.Do == "pull" && c.By != "id" && r.called(span{c.to, during.from}, func(pin *call) bool {
		return pin.on == c.on && pin.Target == c.Target && slices.Contains(repos, c.Target) && pin.from > c.to &&
			r.stillPins(pin, during) && r.keeps(c.on, c.gave, span{c.from, pin.to})
	})
}

// unheld reports whether the hold of a call of path can have ended during a span.
func (r *record) unheld(c *call, during span) bool {
	return c.brief() && during.to > c.from+c.For+grace/2 || r.called(during, func(end *call) bool {
		return end.Do == "unhold" && end.on == c.on && (end.User == c.User || end.User == root)
	})
}

// servesPins is about a commit that was pinned before its repository had ever been closed to anyone.
func (r *record) servesPins(c *call) bool {
	asks := c.refused() && c.By == "commit" && c.Do != "webseed" && c.Do != "prefetch"
	return !asks || r.troubled(c.back(branchLag)) || !r.called(span{0, c.from}, func(got *call) bool {
		return got.whole() && got.Target == c.Target && got.gave.Commit == c.asked.Commit &&
			r.connected(c.on, got.on, c.span) && r.called(span{got.to, c.from}, func(pin *call) bool {
			return pin.Do == "pin" && r.protects(got, span{pin.to + 1, c.to}) &&
				!r.barred(c.Target, "", span{0, pin.to})
		})
	})
}

func (r *record) staysRefused(c *call) bool {
	if !r.delivered(c) || !c.remembered || r.pinned(c) {
		return true
	}
	heardBy := c.from
	if c.endpoint() { // It keeps a remembered listing for a second.
		heardBy -= memoryLag / 3
	}
	return !r.called(span{0, heardBy}, func(refusal *call) bool {
		since := span{refusal.from, c.to}
		heard := !r.happened(anyMachine, since, append(amnesia, "cut", "cut-in", "cut-out", "split", "cut-site")...) &&
			!r.happened(refusal.on, c.span, append(restarts, "pause", "rot")...) &&
			r.connected(refusal.on, c.on, c.span)
		// A refusal that was reused may be from a little before its call, and so from before a permission.
		reused := r.was(c.Target, refusal.back(branchLag), func(h head) bool {
			earlier := span{refusal.from - branchLag, h.from}
			return slices.Contains(h.readers, c.Token) && r.barred(c.Target, c.Token, earlier)
		})
		return verbs[refusal.Do].gets && refusal.refused() && refusal.to < heardBy && heard &&
			refusal.Target == c.Target && refusal.Token == c.Token && r.entitled(refusal) &&
			refusal.By != "id" && refusal.Do != "webseed" && !r.mayRead(c.Target, c.Token, since) && !reused
	})
}

// entitled reports whether a call's user may make such a call.
func (r *record) entitled(c *call) bool {
	if c.Do == "publish" || c.Do == "unpublish" {
		return c.User != bob
	}
	confined := r.trial.Confined && c.Target == bareURL && verbs[c.Do].gets
	return c.User == root || !verbs[c.Do].operator && !confined
}

func (r *record) hadRights(c *call) bool { return !c.ok() || r.entitled(c) }

func (r *record) leavesKeepers(c *call) bool {
	before, left := span{0, c.to}, 0
	if c.Do != "retire" || !c.ok() || r.happened(anyMachine, before, mishaps...) {
		return true
	}
	for i := range r.trial.Machines {
		if !r.retired(i, c.span) && !r.happened(i, c.span, "retire") {
			left++
		}
	}
	return left >= 2 || !slices.ContainsFunc(r.publications(published, c.from), func(p *call) bool {
		return p.ok() && !r.unpublished(p.Target, before)
	})
}

// owed reports whether a call was entitled to its files throughout, and they had a source during a span. What other
// callers did meanwhile makes no difference to that.
func (r *record) owed(c *call, during span) bool {
	switch {
	case c.quit || !r.entitled(c) || !r.connected(c.on, c.on, during):
		return false
	case !verbs[c.Do].gets:
		return r.errand(c, during)
	case c.Do == "webseed": // It starts no download.
		return false
	case c.Target == checkpoint: // What is added is private if the daemon knows one of its files as private.
		private := r.everPrivate() && slices.ContainsFunc(c.asked.Files, func(e history.Entry) bool {
			return e.Path == common
		})
		return r.held(c, c.asked, during) && !private && !r.addedPrivately()
	case r.heads[c.Target] == nil:
		return r.kept(c, during)
	case c.Do == "prefetch": // It goes by the daemon's own token, and these have none.
		return !r.barred(c.Target, "", c.back(branchLag))
	case c.By == "id": // The fleet must know which commit that is, and the token must have asked for it by name.
		return r.held(c, c.asked, during) && !r.barred(c.Target, "", span{0, c.to})
	}
	return !r.barred(c.Target, c.Token, c.back(branchLag))
}

// errand reports whether a call that gets no files has what it needs.
func (r *record) errand(c *call, during span) bool {
	switch c.Do {
	case "add":
		return !r.mayRefuseAdd(c)
	case "gc": // Like ls, it refuses while the record of pins or of a published release is damaged.
		return !r.happened(c.on, span{0, c.to}, damage...)
	case "verify":
		return !r.happened(c.on, span{0, c.to}, damage...) &&
			!slices.ContainsFunc(r.losses, func(l loss) bool { return l.on == c.on && l.how == overwritten })
	case "look":
		return c.Version%4 == 0 || c.Version%4 == 1 && !r.happened(c.on, span{0, c.to}, damage...)
	case "publish":
		contested := slices.ContainsFunc(r.publications(c.Target, c.to), func(p *call) bool {
			return p.asked.Commit != c.asked.Commit
		})
		second := slices.ContainsFunc(r.on(r.trial.Machines[c.on].Site, during), func(i int) bool {
			return i != c.on && !r.crowded(i, during) && !r.mayBeDrained(i, during)
		})
		return second && !contested && !r.mayBeDrained(c.on, c.span) && !r.unpublished(c.Target, c.span) && r.whole(c.on, during) &&
			r.speaks(r.trial.Machines[c.on].Site, during) && !r.awaitsRecovery(c, during) && !r.awaitsFounding(c, during)
	}
	return false
}

// mayRefuseAdd reports whether an add has been refused, with the code and the cause that the manual gives for that.
func (r *record) mayRefuseAdd(c *call) bool {
	switch {
	case c.code == invalid && strings.Contains(c.said, "is drained"):
		return r.mayBeDrained(c.on, c.span)
	case c.code == timedOut && strings.Contains(c.said, "cannot reach most of its site"):
		return r.lacksHalf(r.trial.Machines[c.on].Site, c.span)
	case c.code == noRoom && strings.Contains(c.said, "half of the store"):
		return c.User != root && r.mayHaveAddedHalf(c)
	case len(c.Flags) > 0:
		return c.code == invalid && strings.Contains(c.said, "is public already") && r.knownAsOffered(c)
	}
	return c.code == denied && r.knownAsPrivate(c)
}

// mayHaveAddedHalf reports whether users' additions, up to a call, can take more than half of its machine's quota or disk.
func (r *record) mayHaveAddedHalf(c *call) bool {
	bytes, counted := c.size, map[string]bool{c.asked.Commit: true}
	for _, add := range r.calls {
		refused := add.to < c.from && slices.Contains([]int{invalid, denied, noRoom}, add.code)
		if add.Do == "add" && add.on == c.on && add.User != root && add.from <= c.to && !refused && !counted[add.asked.Commit] {
			counted[add.asked.Commit] = true
			bytes += add.size
		}
	}
	m := r.trial.Machines[c.on]
	return m.Quota > 0 && 2*bytes > m.Quota*mib || m.Disk > 0 && 2*bytes > m.Disk*mib
}

// knownAsOffered reports whether the machine of a private add may have all its files, or a large one, in a public addition or a
// published release. Any machine may be a keeper.
func (r *record) knownAsOffered(c *call) bool {
	return r.called(span{0, c.to}, func(other *call) bool {
		added := other.Do == "add" && len(other.Flags) == 0 && other.code != denied || verbs[other.Do].gets && other.Target == checkpoint
		return (added && other.on == c.on || other.Do == "publish" && r.entitled(other)) &&
			(other.asked.Commit == c.asked.Commit || sharesLargeFile(other.asked.Files, c.asked))
	})
}

func sharesLargeFile(files []history.Entry, release history.Release) bool {
	return slices.ContainsFunc(files, func(e history.Entry) bool { return e.Size >= mib && lists(release, e.SHA256) })
}

// knownAsPrivate reports whether the machine of an add may know one of its large files as private: from a private add
// there, or from a closed repository that was asked for there. The identifier could then not be pulled by everyone.
func (r *record) knownAsPrivate(c *call) bool {
	return r.called(span{0, c.to}, func(other *call) bool {
		var secret []history.Entry
		if other.Do == "add" && len(other.Flags) > 0 {
			secret = other.asked.Files
		} else if verbs[other.Do].gets && slices.Contains(repos, other.Target) && r.barred(other.Target, "", span{0, c.to}) {
			secret = r.versions(other.Target)[0].Files
		}
		return other.on == c.on && sharesLargeFile(secret, c.asked)
	})
}

// held reports whether a machine that the caller could reach had got a whole release, and still had it.
func (r *record) held(c *call, release history.Release, during span) bool {
	return r.called(span{0, c.from}, func(h *call) bool {
		got := h.Do == "add" && h.asked.Commit == release.Commit ||
			h.whole() && h.gave.Commit == release.Commit && (c.By == "id" || h.Target == c.Target)
		since := span{h.from, c.to}
		// An unpublish removes the keepers' copies, and the model does not know who they are.
		removed := r.heads[h.Target] == nil && r.unpublished(published, since) ||
			r.called(since, func(rm *call) bool { return rm.Do == "rm" && rm.on == h.on && rm.Target == h.Target })
		return got && h.ok() && h.to < c.from && !removed && r.keeps(h.on, release, since) &&
			r.connected(c.on, h.on, during)
	})
}

// kept reports whether a published name had a source. Two machines keep it, and nothing that users do may cost a kept
// copy, so it takes the loss of two machines to lose both. Then any machine that has pulled it stands in.
func (r *record) kept(c *call, during span) bool {
	all := r.publications(c.Target, c.to)
	done := slices.IndexFunc(all, func(p *call) bool {
		return p.ok() && p.to < c.from && !r.unpublished(p.Target, span{0, c.to})
	})
	// A name without a tag may still mean one that is being unpublished, or whose end the fleet has yet to hear of.
	unsure := r.called(span{0, c.to}, func(u *call) bool {
		return c.Target == published && u.Do == "unpublish" && r.entitled(u) &&
			(u.to > c.from-c.tagLag() || r.troubled(u.span) || r.happened(anyMachine, span{u.from, c.to}, mishaps...))
	})
	if done < 0 || unsure {
		return false
	}
	// The name must mean one thing. A publication that failed may have bound its tag, with no second copy.
	if slices.ContainsFunc(all, func(p *call) bool {
		rival := func(q *call) bool { return q.Target == p.Target && q.asked.Commit != p.asked.Commit }
		return c.Target == published && !p.ok() || slices.ContainsFunc(all, rival)
	}) {
		return false
	}
	lost := 0
	for i := range r.trial.Machines {
		if r.happened(i, span{all[done].from, c.to}, mishaps...) {
			lost++
		}
	}
	named := c.Target != published && lost < len(r.trial.Machines) // Somebody must remember the tag.
	return lost < 2 && r.whole(c.on, during) || named && r.held(c, all[done].asked, during)
}

func (r *record) notRefused(c *call) bool {
	fromHub := r.heads[c.Target] != nil && verbs[c.Do].gets && c.By != "id"
	return !c.refused() || !fromHub || !r.owed(c, c.span) ||
		r.happened(anyMachine, c.back(branchLag), "hub-remove-file")
}

func (r *record) succeeds(c *call) bool {
	switch {
	case c.ok(), c.code == timedOut && c.to-c.from >= c.timeout: // Whether it waited too long is the next promise.
	case (c.code == noRoom || c.Do == "prefetch" && c.code == 1) && r.crowded(c.on, c.span):
	case c.code == badDisk && r.crowded(c.on, span{0, c.to}) && r.happened(c.on, span{0, c.to}, damage...):
		// It cannot make room while it does not know what is pinned or published.
	case c.refused() && c.endpoint() && r.called(c.back(branchLag), func(earlier *call) bool {
		return earlier.refused() && earlier.endpoint() && earlier.on == c.on && earlier.Token == c.Token &&
			earlier.Target == c.Target && !r.owed(earlier, earlier.span)
	}): // The endpoint reuses a right answer for a few seconds.
	case r.overtaken(c), r.cannotOrderCommits(c):
	case c.code == changing && c.Target == bareURL && r.happened(anyMachine, span{0, c.to}, "hub-flip-bit"):
		// Promise 2: with no digest to settle which of two copies is right, pulls fail.
	case c.code == changing && c.Do == "ranges" && r.happened(c.on, span{0, c.to}, "damage-records"):
		// The daemon cannot tell which start of the file it has sent, so it must not send the end alone.
	default:
		return !r.owed(c, c.span) || r.mayFail(c)
	}
	return true
}

// mayFail reports whether a fault excuses a call for failing. A command that gets files from the hub waits faults out,
// unless they are of its own disk or make the hub give a wrong answer. Other calls may report any trouble, but
// may not call it "not found".
func (r *record) mayFail(c *call) bool {
	during := c.back(memoryLag)
	switch {
	case c.code != notFound:
	case c.By == "id":
		return r.mayBeUnknown(c)
	case strings.HasPrefix(c.Target, published):
		return r.troubled(during) && r.notDenied(c)
	}
	if !verbs[c.Do].gets || c.endpoint() || c.Do == "prefetch" || c.By == "id" || r.heads[c.Target] == nil {
		return r.troubled(during)
	}
	return r.happened(c.on, during, append(damage, "fill-disk")...) ||
		r.happened(anyMachine, during, "hub-remove-file", "hub-flip-bit")
}

// cannotOrderCommits reports whether a pull into the cache has failed, and said why, because the hub was away and the fleet could
// not show the cache's commit to be the older one. Somebody must have asked for that commit by its hash, or a disk must have been lost.
func (r *record) cannotOrderCommits(c *call) bool {
	refused := c.Cache && c.code == timedOut && strings.Contains(c.said, "nothing shows which is the later")
	before := span{0, c.to}
	return refused && r.hubFailed(c.back(memoryLag)) && slices.ContainsFunc(r.versions(c.Target), func(cached history.Release) bool {
		askedByHash := r.called(before, func(other *call) bool {
			return other.Target == c.Target && other.By != "" && other.asked.Commit == cached.Commit
		})
		return strings.Contains(c.said, "still means "+cached.Commit) && (askedByHash || r.happened(anyMachine, before, mishaps...))
	})
}

// overtaken reports whether the file behind a call's URL changed during the call.
func (r *record) overtaken(c *call) bool {
	return c.Target == bareURL && r.was(bareURL, c.span, func(h head) bool { return h.from > c.from })
}

// inTime lets a call take as long as it likes while there is trouble, and its floor and the grace after that. The
// floor counts every call that shared the links with it.
func (r *record) inTime(c *call) bool {
	limit := grace + c.For
	if r.trial.WANRate > 0 && !r.whole(c.on, c.span) { // Pieces that were lent to a site that is gone are waited for.
		limit += r.trial.Silence
	}
	if site := r.trial.Machines[c.on].Site; c.Do == "prefetch" && len(r.on(site, c.span)) < len(r.trial.site(site)) {
		limit += r.trial.Silence // A new coordinator does not know whether a seed that is off has the labels.
	}
	for _, other := range r.calls {
		if other.overlaps(c.span) {
			limit += r.floor(other)
		}
	}
	last := span{c.to - limit, c.to}
	return last.from < c.from || r.troubled(last) || !r.owed(c, last)
}

// keepsToRate is about the files that no other call had asked for on the machine. A limit allows a burst of a second.
func (r *record) keepsToRate(c *call) bool {
	rate := r.trial.Machines[c.on].Download * mib
	if rate == 0 || !r.delivered(c) || !c.moves() || !c.fresh || c.Cache {
		return true
	}
	var bytes int64
	for _, e := range c.gave.Files {
		if e.Size >= mib && e.Path != common && !r.called(span{0, c.to}, func(other *call) bool {
			return other.on == c.on && other.from < c.from && r.asksFor(other, e.SHA256)
		}) {
			bytes += e.Size
		}
	}
	return float64(bytes-mib) <= float64(rate)*(c.to-c.from+time.Second).Seconds()
}

// judgeOrigin is the promise that a late joiner costs no origin bytes: nothing is fetched again while a healthy
// machine of the site has it. A machine with a slow uplink is not healthy, and a private file
// that another repository lists is fetched from that too.
func (r *record) judgeOrigin(hub history.HubLog) {
	const stragglers = time.Second // for requests that were made before the holder finished
	for _, c := range r.calls {
		fetched := c.Do == "prefetch" && r.heads[c.Target] != nil && c.ok()
		if !(r.delivered(c) && c.moves() && c.fresh || fetched) || r.trial.Machines[c.on].Upload > 0 {
			continue
		}
		has := map[string]bool{}
		for _, e := range r.candidates(c)[0].Files {
			has[e.SHA256] = e.Path != common || r.furtherCopies(e.SHA256) == 0
		}
		for _, again := range hub.Responses {
			since := span{c.from, again.Start}
			if again.Sent > 0 && again.Start > c.to+stragglers && has[again.File] && !r.reopened(c, again) && !r.isSample(again) &&
				again.Site == siteName(r.trial.Machines[c.on].Site) &&
				r.keeps(c.on, history.Release{Files: []history.Entry{{SHA256: again.File}}}, since) &&
				r.connected(c.on, c.on, since) && !r.troubled(span{again.Start - grace, again.Start}) {
				r.fail("a late joiner costs no origin bytes", "at %.2f s the hub sent %d bytes of %s to %s, after %v",
					again.Start.Seconds(), again.Sent, again.Path, again.Client, c)
				return
			}
		}
	}
}

// judgeDemand is the promise that files which nobody asked for are not fetched.
func (r *record) judgeDemand(hub history.HubLog) {
	asked := map[string]bool{}
	for _, c := range r.calls {
		if !c.moves() && c.Do != "head" {
			continue
		}
		for _, version := range r.versions(c.Target) {
			for _, e := range c.wanted(version).Files {
				asked[e.SHA256] = true
			}
		}
	}
	for _, response := range hub.Responses {
		// A single byte is how a daemon learns whether the hub will serve a repository.
		if response.Sent > 1 && !asked[response.File] && !r.isSample(response) {
			r.fail("files that nobody asked for are not fetched", "at %.2f s the hub sent %d bytes of %s to %s",
				response.Start.Seconds(), response.Sent, response.Path, response.Client)
			return
		}
	}
}

// reopened reports whether a response is of a file that a call got while its repository was private, from after that turned
// public. On a hub without identifiers, it is then another repository.
func (r *record) reopened(c *call, again history.Response) bool {
	return !r.trial.Identifiers && r.was(c.Target, span{0, again.Start}, func(h head) bool {
		return !slices.Contains(h.readers, "") && r.mayRead(c.Target, "", span{h.from, again.Start})
	})
}

func (r *record) everPrivate() bool {
	return r.addedPrivately() ||
		slices.ContainsFunc(repos, func(repo string) bool { return r.barred(repo, "", span{0, forever}) })
}

func (r *record) addedPrivately() bool {
	return r.called(span{0, forever}, func(c *call) bool { return c.Do == "add" && len(c.Flags) > 0 })
}
