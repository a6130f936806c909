package config

import "testing"

func TestASizeWithAFractionNeedsAUnit(t *testing.T) {
	for text, valid := range map[string]bool{"1.5": false, "1.5TB": true, "1": true, "2000.0": true} {
		if err := new(Size).Set(text); (err == nil) != valid {
			t.Errorf("%s gives %v", text, err)
		}
	}
}
