package trial

import (
	"slices"

	"github.com/kettle-swarm/kettle/lab/history"
)

// Promise 3 counts a private file once for each repository. This file works out how many copies that allows.

// waiveOtherOwners takes those copies out of each site's budget.
func (r *record) waiveOtherOwners(responses []history.Response) {
	allowed := map[history.Cell]int64{}
	for i, response := range slices.Backward(responses) {
		cell := history.Cell{Site: response.Site, File: response.File}
		if _, known := allowed[cell]; !known {
			allowed[cell] = r.furtherCopies(cell.File) * r.sizeOf(cell.File)
		}
		free := min(response.Sent, allowed[cell])
		allowed[cell] -= free
		responses[i].Sent, responses[i].Spared = response.Sent-free, response.Spared+free
	}
}

// isSample reports whether a response answers the request for one byte that a token's lookup of a closed repository makes for
// each large file, on a hub without identifiers. A hub that ignores ranges answers that request with more.
func (r *record) isSample(response history.Response) bool {
	before := span{0, response.Start}
	return response.FirstByte && !r.trial.Identifiers && r.called(before, func(c *call) bool {
		return c.Token != "" && r.was(c.Target, before, func(h head) bool {
			return !slices.Contains(h.readers, "") && lists(h.Release, response.File)
		})
	})
}

func (r *record) sizeOf(file string) int64 {
	for _, heads := range r.heads {
		for _, h := range heads {
			if at := slices.IndexFunc(h.Files, func(e history.Entry) bool { return e.SHA256 == file }); at >= 0 {
				return h.Files[at].Size
			}
		}
	}
	return 0
}

// An owner is a repository for as long as it is the same one. On a hub without identifiers, that ends when it turns public.
type owner struct {
	repo string
	span
}

// owners returns those of whom a file was asked, with a token that they had let in.
func (r *record) owners(file string) (owners []owner) {
	for repo, heads := range r.heads {
		current := owner{repo, span{0, forever}}
		for i, h := range heads {
			if i > 0 && !r.trial.Identifiers && slices.Contains(h.readers, "") && !slices.Contains(heads[i-1].readers, "") {
				owners = append(owners, owner{repo, span{current.from, h.from - 1}})
				current.from = h.from + 1
			}
		}
		owners = append(owners, current)
	}
	return slices.DeleteFunc(owners, func(o owner) bool { return !r.askedOf(o, file, func(*call) bool { return true }) })
}

func (r *record) askedOf(o owner, file string, match func(*call) bool) bool {
	return r.called(o.span, func(c *call) bool {
		return c.Target == o.repo && (c.moves() || c.Do == "head") && r.mayRead(o.repo, c.Token, span{0, c.to}) && match(c) && r.asksFor(c, file)
	})
}

// furtherCopies returns how many copies of a file a site may take beyond the first. An owner costs one only if another may have made
// the file private, and one of its own callers could not borrow it from there.
func (r *record) furtherCopies(file string) (copies int64) {
	owners := r.owners(file)
	if r.called(span{0, forever}, func(c *call) bool { return c.Do == "add" && len(c.Flags) > 0 && lists(c.asked, file) }) {
		owners = append(owners, owner{checkpoint, span{0, forever}})
	}
	for _, second := range owners {
		if second.repo != checkpoint && slices.ContainsFunc(owners, func(first owner) bool { return r.withholds(first, second, file) }) {
			copies++
		}
	}
	return max(0, min(copies, int64(len(owners))-1))
}

// withholds reports whether a file that came from one owner was of no use to some caller of another. It is lent only to a caller
// of a private repository who may read the first too.
func (r *record) withholds(first, second owner, file string) bool {
	return first != second && r.askedOf(second, file, func(c *call) bool {
		before := span{first.from, min(first.to, c.to)}
		switch {
		case first.repo == checkpoint:
			return true
		case first.from > c.to || !r.barred(first.repo, "", before):
			return false
		default:
			return first.to < c.to || r.mayRead(second.repo, "", c.span) || r.barred(first.repo, c.Token, before)
		}
	})
}
