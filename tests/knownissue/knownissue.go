// Package knownissue marks a test as expected to fail, because it shows a bug that is still open.
//
// Such a test runs like any other, and is named in docs/known-issues.
package knownissue

import "testing"

// Expect takes a test's verdict on an open bug: an error that says how the bug showed, or nil if Kettle did the right thing.
// It fails the test if the bug has gone, so that the docs cannot keep listing it.
//
// Pass only the one observation that is the bug. Report all other trouble through t as usual, so that the test still fails
// if it breaks for another reason.
func Expect(t testing.TB, bug error) {
	t.Helper()
	if bug == nil {
		t.Error("this known issue did not show; if it is fixed, make this an ordinary test and remove it from docs/known-issues")
		return
	}
	t.Logf("known issue, expected to fail: %v", bug)
}
