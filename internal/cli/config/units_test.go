package config

import "testing"

func TestRatesInBytesAndBits(t *testing.T) {
	for text, want := range map[string]Rate{
		"0": 0, "1000": 1000, "16MB": 16e6, "16 MiB/s": 16 << 20, "1.5GB": 1.5e9, "16MBps": 16e6, "16Mi": 16 << 20,
		"2Gbit": 250e6, "2gbit/s": 250e6, "2.5 Gbits": 312.5e6, "800Mbps": 100e6, "8Mibit": 1 << 20, "64kbit": 8000,
	} {
		var got Rate
		if err := got.Set(text); got != want || err != nil {
			t.Errorf("%q is %d (%v), want %d", text, got, err, want)
		}
	}
	for _, text := range []string{
		"16Mb", "16mb", "16Mb/s", "16Mib", "16M", "2g", "16mbps", "1,5GB", "4bit", "0.1", "", "bit", "-1", "2GBbit", "9EiB",
	} {
		var got Rate
		if err := got.Set(text); err == nil {
			t.Errorf("%q is taken for %d bytes a second", text, got)
		}
	}
}

func TestSpaceIsASizeOrAShareOfTheDisk(t *testing.T) {
	for text, valid := range map[string]bool{"2GiB": true, "12.5%": true, "100%": false, "-1%": false, "NaN%": false} {
		var first, second Space
		if err := first.Set(text); (err == nil) != valid || second.Set(first.String()) != nil || first != second {
			t.Errorf("%s gave %v, and then %v; error: %v", text, first, second, err)
		}
	}
}
