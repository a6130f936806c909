package published

// Proposal is one attempt to bind a tag, for which a node keeps the files.
type Proposal struct {
	Nonce   uint32 `json:"nonce"`
	Attempt uint64 `json:"attempt"`
	// Site is the publisher's. The tag may be bound there, or in any site that comes before it in order of name.
	Site string `json:"site"`
}

// Proposed is a release that a node keeps until each of some proposals has been bound, or has lapsed.
type Proposed struct {
	Promise
	Proposals []Proposal `json:"proposals"`
}

// Proposed returns what the node keeps for proposals, by key. One that is damaged is zero.
func (f *Folder) Proposed() (map[uint64]Proposed, error) { return loadAll[Proposed](f, proposedName) }

// Propose durably records that the node keeps a release for some proposals.
func (f *Folder) Propose(key uint64, p Proposed) error { return save(f, proposedName, key, p) }

// Withdraw undoes Propose.
func (f *Folder) Withdraw(key uint64) error { return f.remove(proposedName, key) }
