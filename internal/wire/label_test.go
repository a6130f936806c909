package wire_test

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestSelectors(t *testing.T) {
	machine := wire.Labels{"gpu=h100", "team=vision", "team=speech"}
	for text, want := range map[string]bool{
		"": true, "gpu": true, "!gpu": false, "tpu": false, "!tpu": true,
		"gpu=h100": true, "gpu=h10": false, "gpu=a100|h100": true, "gpu!=a100|h100": false,
		"gpu!=a100": true, "tpu!=v5": true, "team=speech": true, "team!=speech": false,
		"gpu=h100 team=vision": true, "gpu=h100 team=text": false,
	} {
		s := wire.Selector(strings.Fields(text))
		if err := s.Check(); err != nil || s.Match(machine) != want {
			t.Errorf("%q: matches %v, %v", text, !want, err)
		}
	}
}

func TestMisspellings(t *testing.T) {
	for _, text := range []string{"", "=a", "a=", "a==b", "!a=b", "a=b|", "a b", "a!", strings.Repeat("k", 64)} {
		if (wire.Selector{text}).Check() == nil {
			t.Errorf("the term %q is accepted", text)
		}
	}
	for _, text := range []string{"a", "a=", "a=b|c", "a!=b", "a=b c"} {
		if (wire.Labels{text}).Check() == nil {
			t.Errorf("the label %q is accepted", text)
		}
	}
}
