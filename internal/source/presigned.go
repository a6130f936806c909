package source

import (
	"slices"
	"strings"
)

// signatureScheme is one way in which object stores put a signature in a URL's query. All names are in lower case.
type signatureScheme struct {
	// marks are the parameters that together show that a URL uses the scheme.
	marks []string
	// others are the further parameters that differ between two signed URLs of one object.
	others []string
}

// signatureSchemes is part of how a URL's key is derived, and so is fixed by docs/reference/manifest.md.
var signatureSchemes = []signatureScheme{
	{ // S3 and the stores that imitate it
		marks: []string{"x-amz-signature", "x-amz-credential"},
		others: []string{
			"x-amz-algorithm", "x-amz-date", "x-amz-expires", "x-amz-signedheaders", "x-amz-security-token",
			"x-amz-content-sha256", "x-amz-checksum-mode", "x-id",
		},
	},
	{ // S3, with version 2 signatures
		marks:  []string{"signature", "awsaccesskeyid"},
		others: []string{"expires", "x-amz-security-token"},
	},
	{ // CloudFront
		marks:  []string{"signature", "key-pair-id"},
		others: []string{"expires", "policy"},
	},
	{ // Google Cloud Storage
		marks:  []string{"x-goog-signature", "x-goog-credential"},
		others: []string{"x-goog-algorithm", "x-goog-date", "x-goog-expires", "x-goog-signedheaders"},
	},
	{ // Google Cloud Storage, with version 2 signatures
		marks:  []string{"signature", "googleaccessid"},
		others: []string{"expires"},
	},
	{ // Azure Blob Storage
		marks: []string{"sig", "sv"},
		others: []string{
			"se", "st", "sp", "sr", "ss", "srt", "si", "sip", "spr", "sdd", "ses", "scid", "saoid", "suoid",
			"skoid", "sktid", "skt", "ske", "sks", "skv", "rscc", "rscd", "rscl", "rsct",
		},
	},
}

// responseOverrides only set headers of the response. They may accompany any signature.
var responseOverrides = []string{
	"response-cache-control", "response-content-disposition", "response-content-language", "response-content-type",
	"response-expires",
}

// cutSignature returns a normalised URL without its signature, if it has one. What is left names the object, and is
// the same whoever signed it and when. Parameters that are not known to be part of a signature stay, such as versionId.
func cutSignature(url string) (object string, signed bool) {
	object, query, _ := strings.Cut(url, "?")
	parameters := strings.Split(query, "&")
	lacks := func(name string) bool {
		return !slices.ContainsFunc(parameters, func(p string) bool { return parameterName(p) == name })
	}
	var dropped []string
	for _, scheme := range signatureSchemes {
		if !slices.ContainsFunc(scheme.marks, lacks) {
			dropped = slices.Concat(dropped, scheme.marks, scheme.others, responseOverrides)
		}
	}
	if len(dropped) == 0 {
		return url, false
	}
	kept := slices.DeleteFunc(parameters, func(p string) bool { return slices.Contains(dropped, parameterName(p)) })
	if len(kept) > 0 {
		object += "?" + strings.Join(kept, "&")
	}
	return object, true
}

func parameterName(parameter string) string {
	name, _, _ := strings.Cut(parameter, "=")
	return strings.ToLower(name)
}

// IsPresigned reports whether a caller's token is a presigned URL of the object at url. Such a URL is handled as a
// token is: it stays on its machine, while the URL without the signature is what nodes share and print.
func IsPresigned(url, token string) bool {
	url, _, _ = strings.Cut(url, "#") // It may state a digest.
	normal, err := NormalizeURL(token)
	object, signed := cutSignature(normal)
	return err == nil && normal == token && signed && object == url
}
