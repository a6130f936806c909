package swarm

import "slices"

// Asking reports whether any piece has been asked for within the site, and has yet to come.
func (s *Swarm) Asking() bool { return slices.ContainsFunc(s.neighbours, (*neighbour).owes) }

func (n *neighbour) owes() bool { return !n.foreign && len(n.requests) > 0 }

// Hush clears the node's link of the pieces that it has asked for, and asks for no more
// while it is on. The node goes on serving. It hangs up rather than cancels: over a
// choked link, what TCP has already taken would need many seconds to arrive.
func (s *Swarm) Hush(on bool) {
	was := s.hushed
	if s.hushed = on; was || !on {
		return
	}
	for _, n := range slices.Clone(s.neighbours) {
		if n.owes() {
			s.drop(n)
		}
	}
	for _, f := range s.order {
		clear(f.vigils) // A holder that was hung up on must not be blamed for giving nothing.
	}
}
