package checker

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// checkIdentical is promise 1: a pull that succeeded left exactly the files of
// one version of its target. A mixture of two versions breaks it.
func checkIdentical(x *history.Index, v *Verdict) {
	truth := newTruth(x)
	for i := range x.Pulls {
		p := &x.Pulls[i]
		if !p.Complete() || damagedAfter(x, p) {
			continue
		}
		closest := []string{"the lab knows of no right answer"}
		delivered := append(p.Got(), strays(x, p)...)
		for j, release := range p.Wanted {
			if found := truth.differences(release, delivered); j == 0 || len(found) < len(closest) {
				closest = found
			}
		}
		v.require(len(closest) == 0, "%s succeeded, but %s", describe(x, p), strings.Join(closest[:min(3, len(closest))], "; "))
	}
}

// strays returns the files in a pull's destination that nothing on its node
// asked for.
func strays(x *history.Index, p *history.Pull) []history.Entry {
	got := p.Got()
	return slices.DeleteFunc(slices.Clone(p.Delivered), func(e history.Entry) bool {
		return slices.Contains(got, e) ||
			slices.ContainsFunc(x.Adds, func(a history.Add) bool { return a.Node == p.Node && a.File == e.SHA256 }) ||
			slices.ContainsFunc(x.Pulls, func(other history.Pull) bool {
				return other.Node == p.Node && other.Start <= p.End && wants(&other, e.SHA256)
			})
	})
}

// checkNeverPartial is promise 5: at no moment does a final path hold anything
// but a whole, right file, and a pull that cannot finish waits or says why not.
func checkNeverPartial(x *history.Index, v *Verdict) {
	truth := newTruth(x)
	for i := range x.Pulls {
		p := &x.Pulls[i]
		for _, s := range p.Sightings {
			if !damaged(x, p.Node, p.Start, s.At, history.Tamper) {
				v.require(truth.admits(p, s.Entry) || reported(p, s.Entry), "during %s, %s was seen with %d bytes that are not the file", describe(x, p), s.Path, s.Size)
			}
		}
		if p.Complete() {
			v.require(p.Expect != history.Failure, "%s succeeded, although nothing could supply it", describe(x, p))
			continue
		}
		if p.Ending == history.Exited {
			v.require(strings.TrimSpace(p.Output) != "", "%s failed with code %d and did not say why", describe(x, p), p.Exit)
		}
		for _, e := range p.Delivered {
			if !damagedAfter(x, p) && !inherited(x, p, e) {
				v.require(truth.admits(p, e), "%s did not succeed, and left %s with %d bytes that are not the file", describe(x, p), e.Path, e.Size)
			}
		}
	}
}

// reported reports whether a pull went on to call a file complete. If that file
// is wrong, it is promise 1 that is broken.
func reported(p *history.Pull, seen history.Entry) bool {
	return p.Complete() && slices.ContainsFunc(p.Delivered, func(e history.Entry) bool {
		return e.Path == seen.Path && e.SHA256 == seen.SHA256
	})
}

// damagedAfter reports whether the lab itself may have spoiled a pull's files
// between their delivery and its reading of them.
func damagedAfter(x *history.Index, p *history.Pull) bool {
	return damaged(x, p.Node, p.Start, max(p.End, p.Hashed), history.Tamper) ||
		damaged(x, p.Node, p.End, p.Hashed, history.Wipe, history.Rot)
}

// inherited reports whether a file may be one that the lab spoiled before the
// pull began, and that the pull never came to replace.
func inherited(x *history.Index, p *history.Pull, e history.Entry) bool {
	return damaged(x, p.Node, -forever, p.Start, history.Tamper, history.Rot) &&
		!slices.ContainsFunc(p.Sightings, func(s history.Sighting) bool { return s.Path == e.Path })
}

func damaged(x *history.Index, node string, from, to time.Duration, kinds ...history.FaultKind) bool {
	return slices.ContainsFunc(x.FaultsOf(node), func(f history.Fault) bool {
		return slices.Contains(kinds, f.Kind) && f.At >= from && f.At <= to
	})
}

// truth knows which contents are right. It holds the bare files of which the
// hub flipped a bit: with no digest to go by, what the origin sent is the file.
type truth map[string]bool

func newTruth(x *history.Index) truth {
	t := truth{}
	for _, r := range x.Hub.Responses {
		if r.Flipped && r.Class == history.Bare {
			t[r.File] = true
		}
	}
	return t
}

func (t truth) matches(want, got history.Entry) bool {
	return got.Size == want.Size && (got.SHA256 == want.SHA256 || t[want.SHA256])
}

// admits reports whether a file may be seen during or after a pull. A path that
// is not final, such as a temporary name, may hold anything.
func (t truth) admits(p *history.Pull, got history.Entry) bool {
	final := false
	for _, release := range p.Wanted {
		for _, want := range release.Files {
			if want.Path != got.Path {
				continue
			}
			if t.matches(want, got) || (got.SHA256 == "" && got.Size == want.Size) {
				return true
			}
			final = true
		}
	}
	return !final
}

// differences says how delivered files depart from a release.
func (t truth) differences(release history.Release, delivered []history.Entry) (found []string) {
	unmatched := map[string]history.Entry{}
	for _, got := range delivered {
		unmatched[got.Path] = got
	}
	for _, want := range release.Files {
		got, ok := unmatched[want.Path]
		delete(unmatched, want.Path)
		switch {
		case !ok:
			found = append(found, want.Path+" is missing")
		case !t.matches(want, got):
			found = append(found, fmt.Sprintf("%s has %d bytes with SHA-256 %s, not %d with %s",
				want.Path, got.Size, short(got.SHA256), want.Size, short(want.SHA256)))
		}
	}
	for _, got := range delivered {
		if _, extra := unmatched[got.Path]; extra {
			found = append(found, got.Path+" was not asked for")
		}
	}
	return found
}
