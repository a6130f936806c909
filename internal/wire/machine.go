package wire

import "fmt"

// MachineID identifies a machine, whatever its address. It is drawn at random for each new data folder and is saved there, so
// a wiped machine returns with a new ID. A backup, snapshot or clone of the folder has the same ID as the original. Zero
// means no machine.
type MachineID uint64

// String returns the ID as 16 hexadecimal digits.
func (id MachineID) String() string { return fmt.Sprintf("%016x", uint64(id)) }
