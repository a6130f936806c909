package quorum

import "testing"

func TestQuorumsOfEverySizeKeepThePromises(t *testing.T) {
	for n := 1; n <= 63; n++ {
		w, r, minority := Write(n), Read(n), (n-1)/2
		if w+r-n <= minority {
			t.Errorf("of %d voters, %d that saved and %d that answer may share only old disks", n, w, r)
		}
		if survivors := n - n/3; !(Tally{Size: n, Voters: survivors, CaughtUp: survivors}).CanWrite() {
			t.Errorf("%d voters do not outlast the loss of a third", n)
		}
		if !(Tally{Size: n, Voters: n - n/6}).CanWrite() {
			t.Errorf("%d voters do not restart without a sixth", n)
		}
	}
}
