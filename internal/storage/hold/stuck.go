package hold

// CountStuckWatcher counts a `kettle watch` that cannot store the next version of its name, until end is called.
func (s *Set) CountStuckWatcher() (end func()) {
	s.stuckWatchers.Add(1)
	return func() { s.stuckWatchers.Add(-1) }
}

// HasStuckWatcher reports whether any is counted. It does no I/O.
func (s *Set) HasStuckWatcher() bool { return s.stuckWatchers.Load() > 0 }
