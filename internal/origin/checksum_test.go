package origin

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

// The checksums of "123456789", whole and in the parts "1234", "5678" and "9".
const (
	digitsMD5       = "25f9e794323b453885f5181f1b624d0b"
	digitsMD5InB64  = "JfnnlDI7RTiF9RgfG2JNCw=="
	digitsSHA256    = "FeKw08M4keuw8e9gnsQZQgwg4yDOlMZfvIwzEkSOsiU="
	digitsSHA512    = "2eZ2LdHI6vbWGzxhkvxAjU1tXxF20MKRabwk5xw/J0rSf81YEbMT1oH35V7ALXPUmclUVba1u1A6z1dPuo/+hQ=="
	digitsPartsMD5  = "393e928fcf5925fcbd3a06aaf20b2d38-3"
	digitsPartsCRC  = "+vEo6Q==-3"
	anotherStoresID = "00112233445566778899aabbccddeeff"
)

// digitsServer describes "123456789" with some headers, as an S3 store or any other server.
func digitsServer(t *testing.T, tellsParts bool, headers ...string) string {
	return serve(t, func(w http.ResponseWriter, r *http.Request) {
		size := map[string]string{"": "9", "1": "4", "3": "1"}[r.URL.Query().Get("partNumber")]
		if size != "9" && !tellsParts {
			w.WriteHeader(http.StatusNotImplemented)
			return
		}
		answer(200, "", append([]string{"ETag", `"v1"`, "Content-Length", size, "X-Amz-Mp-Parts-Count", "3", "Last-Modified", longAgo}, headers...)...)(w, r)
	})
}

func TestAFileIsHeldToWhateverChecksumItsServerGives(t *testing.T) {
	t.Parallel()
	var checks atOnce
	defer checks.Wait()
	const tag, kind, crc = "ETag", "X-Amz-Checksum-Type", "X-Amz-Checksum-Crc32"
	quoted := func(text string) string { return `"` + text + `"` }
	for name, c := range map[string]struct {
		headers              []string
		s3, noParts, checked bool
	}{
		"CRC32":               {[]string{crc, "y/Q5Jg=="}, true, false, true},
		"CRC32C":              {[]string{crc + "c", "4waSgw=="}, true, false, true},
		"CRC64 of parts":      {[]string{"X-Amz-Checksum-Crc64nvme", "rosUhgp5mIg=", tag, quoted(anotherStoresID + "-3")}, true, true, true},
		"whole CRC of parts":  {[]string{crc, "y/Q5Jg==", kind, "FULL_OBJECT", tag, quoted(anotherStoresID + "-3")}, true, true, true},
		"CRC of parts' CRCs":  {[]string{crc, digitsPartsCRC, kind, "COMPOSITE", tag, quoted(anotherStoresID + "-3")}, true, false, true},
		"MD5":                 {[]string{tag, quoted(digitsMD5), "X-Amz-Server-Side-Encryption", "AES256"}, true, false, true},
		"MD5 of parts' MD5s":  {[]string{tag, quoted(digitsPartsMD5)}, true, false, true},
		"parts of no size":    {[]string{tag, quoted(digitsPartsMD5)}, true, true, false},
		"an ETag under KMS":   {[]string{tag, quoted(anotherStoresID), "X-Amz-Server-Side-Encryption", "aws:kms"}, true, false, false},
		"a made-up part":      {[]string{tag, quoted(anotherStoresID + "-1")}, true, false, false},
		"S3 by a URL":         {[]string{tag, quoted(digitsMD5), "X-Amz-Request-Id", "1"}, false, false, true},
		"S3's parts by a URL": {[]string{tag, quoted(digitsPartsMD5), "X-Amz-Request-Id", "1"}, false, false, true},
		"any other ETag":      {[]string{tag, quoted(anotherStoresID)}, false, false, false},
		"Google":              {[]string{"X-Goog-Hash", "crc32c=4waSgw==, md5=" + digitsMD5InB64}, false, false, true},
		"Azure":               {[]string{"Content-MD5", digitsMD5InB64}, false, false, true},
		"RFC 9530":            {[]string{"Repr-Digest", "sha-256=:" + digitsSHA256 + ":"}, false, false, true},
		"SHA-512":             {[]string{"X-Amz-Checksum-Sha512", digitsSHA512}, true, false, true},
		"MD5 under KMS":       {[]string{"X-Amz-Checksum-Md5", digitsMD5InB64, tag, quoted(anotherStoresID), "X-Amz-Server-Side-Encryption", "aws:kms"}, true, false, true},
		"XXH64":               {[]string{"X-Amz-Checksum-Xxhash64", "jLhB20DmroM="}, true, false, true},
		"XXH3":                {[]string{"X-Amz-Checksum-Xxhash3", "ctyxi2ehff8="}, true, false, true},
		"XXH128":              {[]string{"X-Amz-Checksum-Xxhash128", "MxGUd+3l3NXpcWQnaB1YYA=="}, true, false, true},
		"XXH128 of parts":     {[]string{"X-Amz-Checksum-Xxhash128", "ErQiR284cp3+cqW4IYL0bQ==-3", tag, `"v-3"`}, true, false, true},
		"SHA-512 by RFC 9530": {[]string{"Repr-Digest", "sha-512=:" + digitsSHA512 + ":"}, false, false, true},
		"a malformed one":     {[]string{"Content-MD5", "AAAA"}, false, false, false},
	} {
		checks.run(t, name, func(t *testing.T) {
			server := digitsServer(t, !c.noParts, c.headers...)
			target, settings := source.Target{URL: server + "/a.bin"}, ""
			if c.s3 {
				target, settings = source.Target{URL: "s3://bucket/a.bin"}, fmt.Sprintf(`{"endpoint":%q}`, server)
			}
			listing, err := newClient(t, "").Lookup(t.Context(), target, settings, nil)
			must(t, err)
			key := listing.Files[0].Key
			if parsed, err := source.ParseKey(key.String()); err != nil || parsed != key || (key.Kind == source.Checked) != c.checked {
				t.Fatalf("the key is %s (%v)", key, err)
			}
			for _, data := range []string{"123456789", "123456788", "023456789"} {
				if !c.checked {
					break
				}
				checker := key.Checksum().Checker()
				strings.NewReader(data[:3]).WriteTo(checker)
				strings.NewReader(data[3:]).WriteTo(checker)
				if got := checker.Matches(); got != (data == "123456789") {
					t.Errorf("%q matches: %t", data, got)
				}
			}
		})
	}
}

func TestAnETagThatIsNoMD5NeedNotMatch(t *testing.T) {
	for settings, class := range map[string]string{`{"endpoint":%q,"opaque_etags":true}`: "STANDARD", `{"endpoint":%q}`: "EXPRESS_ONEZONE"} {
		server := digitsServer(t, true, "ETag", `"`+anotherStoresID+`"`, "X-Amz-Storage-Class", class)
		listing, err := newClient(t, "").Lookup(t.Context(), source.Target{URL: "s3://bucket/a.bin"}, fmt.Sprintf(settings, server), nil)
		if must(t, err); listing.Files[0].Key.Kind == source.Checked {
			t.Errorf("%s, %s: the file is held to its ETag", settings, class)
		}
	}
}

func TestAFailedHEADDoesNotChangeAFilesKey(t *testing.T) {
	var heads atomic.Int32
	target := source.Target{URL: serve(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method != http.MethodHead:
			answer(206, "1", "ETag", `"v1"`, "Content-Range", "bytes 0-0/9")(w, r)
		case heads.Add(1) == 1:
			w.WriteHeader(http.StatusBadGateway)
		default:
			answer(200, "", "ETag", `"v1"`, "Content-Length", "9", "Content-MD5", digitsMD5InB64)(w, r)
		}
	})}
	c := newClient(t, "")
	if first, second := lookup(t, c, target).Files[0].Key, lookup(t, c, target).Files[0].Key; first != second {
		t.Errorf("the keys are %s and %s", first, second)
	}
}
