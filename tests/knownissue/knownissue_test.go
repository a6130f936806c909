package knownissue

import (
	"errors"
	"testing"
)

type recorder struct {
	testing.TB
	failed bool
}

func (r *recorder) Error(...any) { r.failed = true }

func TestAnExpectedFailureFailsOnceTheBugHasGone(t *testing.T) {
	for _, bug := range []error{nil, errors.New("the pull hung")} {
		r := &recorder{TB: t}
		Expect(r, bug)
		if r.failed != (bug == nil) {
			t.Errorf("with the verdict %v, the test failed: %v", bug, r.failed)
		}
	}
}
