package local

// LimitEveryone gives operators too the shares of a user, with so many connections and files.
func (s *Socket) LimitEveryone(connections, files int64) {
	s.accounts.operators = nil
	s.accounts.shares.connections, s.accounts.shares.files = connections, files
}

// LimitKeptLists sets each user's share of the lists of files that pulls rest on.
func (s *Socket) LimitKeptLists(bytes int64) { s.accounts.shares.keptBytes = bytes }
