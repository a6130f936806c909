package source

import (
	"strings"
	"testing"
)

func TestASignatureIsNoPartOfATarget(t *testing.T) {
	const object = "https://store.example/bucket/model.bin"
	for query, kept := range map[string]string{
		"X-Amz-Algorithm=A&X-Amz-Credential=s3cret&X-Amz-Date=1&X-Amz-Expires=9&X-Amz-SignedHeaders=host" +
			"&X-Amz-Security-Token=s3cret&X-Amz-Signature=s3cret&x-id=GetObject": "",
		"x-amz-credential=s3cret&versionId=7&x-amz-signature=s3cret&response-content-type=a": "?versionId=7",
		"AWSAccessKeyId=s3cret&Expires=1&Signature=s3cret":                                   "",
		"Policy=s3cret&Signature=s3cret&Key-Pair-Id=K&size=2":                                "?size=2",
		"generation=3&X-Goog-Credential=s3cret&X-Goog-Date=1&X-Goog-Signature=s3cret":        "?generation=3",
		"sv=2024&se=1&sr=b&sp=r&sig=s3cret&snapshot=5":                                       "?snapshot=5",
	} {
		signed := object + "?" + query
		address, err := ParseAddress(signed + "#fragment")
		if err != nil || address.URL != object+kept || address.Presigned != signed {
			t.Errorf("%s: got %+v, %v", query, address, err)
		}
		if !IsPresigned(address.URL, signed) || IsPresigned(object+"?versionId=8", signed) {
			t.Errorf("%s is taken for the signature of the wrong object", query)
		}
		if _, err := ParseAddress("https://bad host/a?" + query); err == nil || strings.Contains(err.Error(), "s3cret") {
			t.Errorf("%s: a malformed URL gave %v", query, err)
		}
	}
}

func TestOtherQueriesNameTheFile(t *testing.T) {
	for _, query := range []string{"", "?", "?sig=1", "?Signature=1&Expires=2", "?X-Amz-Date=1&response-expires=2"} {
		url := "https://example.com/a" + query
		address, err := ParseAddress(url)
		if err != nil || address.URL != url || address.Presigned != "" || IsPresigned(url, url) {
			t.Errorf("%s: got %+v, %v", url, address, err)
		}
	}
}
