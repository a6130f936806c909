package wire

// CrowdWidth is the number of seats in a row of the machines that stream one release.
const CrowdWidth = 32

// TakeSeat asks the coordinator for the sender's place among the machines that stream a release. The sender repeats it for as long
// as it can serve pieces of the release from memory.
type TakeSeat struct {
	// Crowd stands for the release.
	Crowd uint64 `cbor:"1,keyasint"`
	// Column is the one that the sender has had so far, counted from 1, or zero.
	Column int `cbor:"2,keyasint,omitzero"`
}

func (*TakeSeat) returns(Seat) {}

func (TakeSeat) limit() int { return SmallMessage }

func (m TakeSeat) valid() bool { return m.Column >= 0 && m.Column <= CrowdWidth }

// Seat names the machines that the receiver trades with. Each list is empty, or has an address for each column, which is zero for a
// free seat.
type Seat struct {
	// Row has the receiver itself, unless the coordinator has no seat left.
	Row []Addr `cbor:"1,keyasint,omitempty"`
	// Parent is the row that feeds Row. It is empty if the holders do.
	Parent []Addr `cbor:"2,keyasint,omitempty"`
}

func (Seat) limit() int { return SmallMessage }

func (m Seat) valid() bool {
	validRow := func(row []Addr) bool {
		return (len(row) == 0 || len(row) == CrowdWidth) && all(row, func(a Addr) bool { return a == Addr{} || validAddr(a) })
	}
	return validRow(m.Row) && validRow(m.Parent)
}

// Fetching travels on a ForRanges link. It says that the sender is still fetching a piece that the receiver has asked it for.
type Fetching struct{}
