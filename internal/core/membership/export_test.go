package membership

import "time"

// NeverGoOn turns off the rules of minority.go, for the tests of what a majority alone guarantees.
func (r *Roster) NeverGoOn(now time.Time) {
	r.minority.regathered, r.minority.returned = now.Add(time.Hour), now.Add(time.Hour)
}

// TallyIsRight compares the running counts with a count of the whole roster.
func (r *Roster) TallyIsRight() bool {
	var sum tally
	for _, m := range r.members {
		sum.add(m.tally(), 1)
	}
	return sum == r.tally
}
