package source

import (
	"strings"
	"testing"
)

func TestS3Targets(t *testing.T) {
	for text, want := range map[string]string{
		"s3://bucket":                  "s3://bucket/",
		"S3://bucket/run/":             "s3://bucket/run/",
		"s3://bucket/a%20b?c#sha256=d": "s3://bucket/a%20b?c#sha256=d",
		"s3://":                        "",
		"s3://../a":                    "",
		"s3://a b/c":                   "",
		"s3://me:s3cret@bucket/a":      "",
		"s3://bucket/a\nb":             "",
		"s3://bucket/" + strings.Repeat("a", 1025): "",
	} {
		address, err := ParseAddress(text)
		switch {
		case want == "" && (err == nil || strings.Contains(err.Error(), "s3cret")):
			t.Errorf("%q gave the error %v", text, err)
		case want != "" && (address != Address{Target: Target{URL: want}} || address.Origin() != S3Origin):
			t.Errorf("%q gave %+v, %v", text, address, err)
		}
	}
}
