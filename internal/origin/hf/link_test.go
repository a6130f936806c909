package hf

import (
	"net/url"
	"testing"
	"time"
)

func TestLinkLifeIsByTheSignersClock(t *testing.T) {
	for query, want := range map[string]time.Duration{
		"Expires=1100":       90 * time.Second,
		"Expires=900":        0,
		"X-Amz-Expires=10":   9 * time.Second,
		"Expires=9999999999": 54 * time.Minute,
		"":                   54 * time.Minute,
	} {
		if got := linkLife(&url.URL{RawQuery: query}, time.Unix(1000, 0)); got != want {
			t.Errorf("linkLife(%q) = %v, want %v", query, got, want)
		}
	}
}

func FuzzLinkLife(f *testing.F) {
	f.Add("Expires=-1")
	f.Fuzz(func(t *testing.T, text string) {
		if life := linkLife(&url.URL{RawQuery: text}, time.Unix(1e9, 0)); life < 0 || life > maxLinkLife {
			t.Errorf("a life of %v", life)
		}
	})
}
