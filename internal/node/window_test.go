package node

import "testing"

func TestManyPullsShareOneBoundOnTheFilesUnderWay(t *testing.T) {
	t.Parallel()
	var w windows
	pulls, has := make([]pull, 300), make([]int, 300)
	total := 0
	for i := range pulls {
		has[i] = w.resize(&pulls[i], 0, pullWindow())
		total += has[i]
	}
	if has[0] != pullWindow() || has[299] != minWindow || total > maxUnderWay+minWindow*len(pulls) {
		t.Fatalf("the first pull has %d files under way, the last %d, and all %d", has[0], has[299], total)
	}
	if got := w.resize(&pulls[0], has[0]-1, pullWindow()); got != has[0]-1 {
		t.Errorf("a pull with more than its share may go from %d files to %d", has[0]-1, got)
	}
	for i := range 299 {
		w.leave(&pulls[i])
	}
	if got := w.resize(&pulls[299], 1, pullWindow()); got != pullWindow() {
		t.Errorf("the only pull that is left may have %d files", got)
	}
}
