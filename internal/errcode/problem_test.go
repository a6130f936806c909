package errcode

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"testing"
)

func TestAProblemKeepsItsCause(t *testing.T) {
	wrapped := New(Disk, "reading the key: %w", fs.ErrPermission)
	for _, err := range []error{wrapped, From(fs.ErrPermission), From(fmt.Errorf("starting: %w", wrapped))} {
		if !errors.Is(err, fs.ErrPermission) || !strings.HasSuffix(err.Error(), "permission denied") {
			t.Errorf("%q has lost its cause", err)
		}
	}
	if quoted := New(Disk, "reading the key: %v", fs.ErrPermission); errors.Is(quoted, fs.ErrPermission) {
		t.Error("an error that was only quoted has become the cause")
	}
}

func TestTheOutermostKindCounts(t *testing.T) {
	if err := New(Changed, "the commit is gone: %w", New(RevisionNotFound, "no such revision")); !Is(err, Changed) || Is(err, RevisionNotFound) {
		t.Errorf("%q is of the wrong kind", err)
	}
}

func TestACauseStaysInItsProcess(t *testing.T) {
	text, err := json.Marshal(From(fs.ErrPermission))
	if want := `{"kind":"unavailable","message":"permission denied"}`; err != nil || string(text) != want {
		t.Errorf("got %s, %v", text, err)
	}
}
