package source

import (
	"strings"
	"testing"
)

func TestATagOf64DigitsIsReadButNotBound(t *testing.T) {
	name := "team/policy@" + strings.Repeat("a", 64)
	if _, err := ParsePublished(name); err != nil {
		t.Error(err)
	}
	if _, err := ParseNewTag(name); err == nil {
		t.Error("it may be bound")
	}
	if _, err := ParseNewTag(name + "a"); err != nil {
		t.Error(err)
	}
}
