// Package quorum has the arithmetic on which published names rest: how many voters must save a change, and how many must answer.
// docs/reference/voters.md states the rule, and model_test.go checks it exhaustively on small sites.
package quorum

// Write returns W, the number of voters of a register of n that must save a change.
func Write(n int) int { return (2*n + 2) / 3 }

// Read returns R, the number of voters that must answer if they may have restarted. Any R voters and any W have more disks in
// common than a minority of n, so one of those is not an old disk.
func Read(n int) int { return max(n+(n+1)/2-Write(n), Majority(n)) }

// Majority returns the number of caught-up voters that must answer.
func Majority(n int) int { return n/2 + 1 }

// Tally counts some voters of one register. Empty disks are not counted.
type Tally struct {
	// Size is that of the register.
	Size int
	// Voters counts them all, and CaughtUp those that are caught up, at their registered addresses.
	Voters, CaughtUp int
	// Copies counts those whose data folders are known to be copies, such as restored backups, and have not caught up since.
	// Strays are the copies whose originals may have gone on at another address.
	Copies, Strays int
}

// RestsOnCopies reports whether a change could have been confirmed without any of the voters that are not copies.
func (t Tally) RestsOnCopies() bool { return t.Copies > 0 && t.Voters-t.Copies <= t.Size-Write(t.Size) }

// CanRead reports whether one of the voters must know of every confirmed change, and of every leader.
//
// R allows for a minority of old disks. Where more are known to be copies, the site waits until no voter is left that could know better.
func (t Tally) CanRead() bool {
	return t.CaughtUp >= Majority(t.Size) || t.Voters >= Read(t.Size) && (!t.RestsOnCopies() || t.Voters-t.Strays == t.Size)
}

// CanWrite reports whether the voters are enough to confirm a change, or a new leader.
func (t Tally) CanWrite() bool { return t.Voters >= Write(t.Size) && t.CanRead() }
