package hold

// CountStuckWatcher counts a `kettle watch` that cannot store the next version of its name, until end is called.
// An operator is root or the daemon's own user.
func (s *Set) CountStuckWatcher(byOperator bool) (end func()) {
	count := &s.stuckUsers
	if byOperator {
		count = &s.stuckOperators
	}
	count.Add(1)
	return func() { count.Add(-1) }
}

// HasStuckWatcher reports whether a watcher of an operator is counted, and whether one of another user is. It does no I/O.
func (s *Set) HasStuckWatcher() (ofOperator, ofUser bool) {
	return s.stuckOperators.Load() > 0, s.stuckUsers.Load() > 0
}
