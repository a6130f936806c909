package names

import (
	"iter"
)

// Table is one machine's copy of what a site agrees on. It is a set of records that only grows: tables that have merged
// the same records are equal, in whatever order, and an old record undoes nothing. So any two copies can be joined.
//
// A [Replica] is the only writer of its table, and its calls do not overlap.
type Table interface {
	// Merge takes in a record of at most wire.MaxRecord bytes, and reports whether that changed the table. The record may
	// come from a later release, or be malformed.
	Merge(record []byte) (changed bool)
	// Records yields records from which Merge would rebuild the table.
	Records() iter.Seq[[]byte]
	// Digest is the same for equal tables, and zero for an empty one. It is called after every change.
	Digest() uint64
	// Decide returns the records that carry out a command, and the answer for its sender. It does not change the table.
	//
	// It runs only on the leader, whose table then has every earlier decision on the command's subject, and it may use a
	// clock. A decision may be discarded, and a command may be decided again after it has taken effect, which must change
	// nothing. A yes should return the records that it rests on even if the table has them, so that the voters save them.
	Decide(command []byte) (records [][]byte, answer []byte)
}
