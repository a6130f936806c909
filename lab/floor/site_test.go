package floor

import (
	"slices"
	"testing"
	"time"
)

const never = time.Hour

// crowd returns a site of ten nodes with the given links, of which all but the first ask for one file of 1,000 bytes.
func crowd(origin, up, down, siteLacks int64) Site {
	s := Site{Origin: origin, Sizes: []int64{1000}}
	s.Up = slices.Repeat([]int64{up}, 10)
	s.Down = slices.Repeat([]int64{down}, 10)
	for node := 1; node < 10; node++ {
		s.Requests = append(s.Requests, Request{Node: node, Files: []int{0}, End: never, SiteLacks: []int64{siteLacks}})
	}
	return s
}

func expect(t *testing.T, s Site, request int, seconds float64, term Term) {
	t.Helper()
	got, by := s.Floors()[request].Longest()
	if want := time.Duration(seconds * float64(time.Second)); (got-want).Abs() > time.Millisecond || by != term {
		t.Errorf("the floor of request %d is %v by %s, want %v by %s", request, got, by, want, term)
	}
}

func TestEachTermCanSetTheFloor(t *testing.T) {
	expect(t, crowd(100, 1000, 1000, 1000), 0, 10, Origin)
	expect(t, crowd(100, 1000, 50, 1000), 0, 20, Machine)
	expect(t, crowd(100, 20, 1000, 1000), 0, 30, Uplinks)

	warm := crowd(100, 1000, 1000, 0)
	warm.Copies = []Copy{{Node: 0}}
	warm.Up[0] = 25
	warm.Requests[1].Start = 15 * time.Second
	expect(t, warm, 0, 40, Holders)
	expect(t, warm, 1, 25, Holders)
}

func TestOneUnlimitedUplinkLiftsTheUplinkTerm(t *testing.T) {
	s := crowd(100, 1, 1000, 1000)
	s.Up[3] = 0
	expect(t, s, 0, 10, Origin)
}

func TestAWeakFirstFinisherDoesNotRaiseALateJoinersFloor(t *testing.T) {
	s := crowd(100, 1000, 1000, 1000)
	s.Up[1] = 1
	s.Requests[0].End = 10 * time.Second
	s.Copies = []Copy{{Node: 1, At: 10 * time.Second}}
	s.Requests[8] = Request{Node: 9, Files: []int{0}, Start: 11 * time.Second, End: never, SiteLacks: []int64{0}}
	expect(t, s, 8, 1, Machine)
}

func TestOverlappingReleasesShareLinksEqually(t *testing.T) {
	s := Site{Origin: 100, Up: []int64{0, 0}, Down: []int64{0, 0}, Sizes: []int64{2000, 100}, Requests: []Request{
		{Node: 0, Files: []int{0}, End: never, SiteLacks: []int64{2000, 100}},
		{Node: 1, Files: []int{1}, Start: 5 * time.Second, End: never, SiteLacks: []int64{1500, 100}},
	}}
	expect(t, s, 0, 21, Origin)
	expect(t, s, 1, 2, Origin)

	s.Requests[1].Node = 0
	s.Down[0] = 50
	expect(t, s, 0, 42, Machine)
	expect(t, s, 1, 4, Machine)
}

func TestAFileThatTwoReleasesWantCrossesOnce(t *testing.T) {
	lacks := []int64{500, 500}
	s := Site{Origin: 100, Up: []int64{0, 0}, Down: []int64{0, 0}, Sizes: lacks, Requests: []Request{
		{Node: 0, Files: []int{0, 1}, End: never, SiteLacks: lacks},
		{Node: 1, Files: []int{1}, End: never, SiteLacks: lacks},
	}}
	expect(t, s, 0, 10, Origin)
	expect(t, s, 1, 500.0/75, Origin)
}

func TestAnUrgentRequestHasTheFloorOfAnEmptyLink(t *testing.T) {
	sizes := []int64{900, 100}
	site := Site{Origin: 10, Up: []int64{0}, Down: []int64{0}, Sizes: sizes, Requests: []Request{
		{Files: []int{0}, SiteLacks: sizes}, {Files: []int{1}, SiteLacks: sizes, Urgent: true},
	}}
	if floors := site.Floors(); floors[0][Origin] != 100*time.Second || floors[1][Origin] != 10*time.Second {
		t.Errorf("the floors are %v, want the whole queue for the large release and 10 s for the urgent one", floors)
	}
}

func TestReleasesShareOnlyTheHoldersOfEachFile(t *testing.T) {
	none := make([]int64, 4)
	s := Site{
		Up: slices.Repeat([]int64{100}, 5), Down: make([]int64, 5), Sizes: slices.Repeat([]int64{1000}, 4),
		Copies: []Copy{{Node: 0, File: 0}, {Node: 1, File: 1}, {Node: 0, File: 2}, {Node: 2, File: 3}},
		Requests: []Request{
			{Node: 3, Files: []int{0, 1}, End: never, SiteLacks: none}, {Node: 4, Files: []int{2, 3}, End: never, SiteLacks: none},
		},
	}
	expect(t, s, 0, 20, Holders)
	expect(t, s, 1, 20, Holders)
}
