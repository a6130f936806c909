package timeline

// saturated is the share of the cores above which the processor counts as the reason for a link that is not full.
const saturated = 0.9

// An activity is what a machine's time is charged to.
type activity int

const (
	receiving activity = iota
	computing
	onDisk
	awaitingListing
	awaitingFirstPiece
	awaitingPieces
	awaitingDelivery
	activities
)

var activityNames = [activities]string{
	"Link receiving", "Computing", "On disk", "Waiting for the listing", "Waiting for a first piece", "Waiting for more pieces", "Sealing and placing",
}

// A tally is the seconds that machines spent on each activity, and how much of their hardware they used meanwhile.
type tally struct {
	seconds [activities]float64
	// total is the sum of seconds. cores and uplink are the seconds for which all cores, or the uplink, would have been full.
	total, cores, uplink float64
}

// add charges a record's time up to until. Of each interval, the link gets the time that its bytes need at rate.
// The rest goes to the processor if that was saturated. Otherwise the disk gets the time that tasks waited for it,
// and what is left is a wait.
func (t *tally) add(r Record, until, rate float64) {
	for i := 1; i < len(r.Samples) && r.Samples[i-1].At < until; i++ {
		from, to := r.Samples[i-1], r.Samples[i]
		span := to.At - from.At
		if span <= 0 {
			continue
		}
		counted := min(to.At, until) - from.At
		ticks := float64(max(1, to.Busy+to.Disk+to.Idle-from.Busy-from.Disk-from.Idle))
		busy := float64(to.Busy-from.Busy) / ticks
		link := min(1, float64(to.In-from.In)/rate/span)
		t.total += counted
		t.cores += counted * busy
		t.uplink += counted * min(1, float64(to.Out-from.Out)/rate/span)
		t.seconds[receiving] += counted * link
		if busy >= saturated {
			t.seconds[computing] += counted * (1 - link)
			continue
		}
		disk := min(1-link, float64(to.Disk-from.Disk)/ticks)
		t.seconds[onDisk] += counted * disk
		t.seconds[r.awaited(from, to)] += counted * (1 - link - disk)
	}
}

// awaited returns what the pull lacked between two samples.
func (r Record) awaited(from, to Sample) activity {
	switch {
	case r.Listed == 0 || (from.At+to.At)/2 < r.Listed:
		return awaitingListing
	case to.Arrived < firstPiece:
		return awaitingFirstPiece
	case from.Arrived < 1:
		return awaitingPieces
	}
	return awaitingDelivery
}
