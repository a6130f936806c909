package source

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

const mirror = "https://Mirror:443/hf/"

// hubAddresses gives the target and the path that each text names. A question mark stands for Ambiguous.
var hubAddresses = map[string]string{
	"https://mirror/hf/org/m/resolve/main/a%20b/c.bin?download=true": "org/m@main a b/c.bin",
	"http://MIRROR/hf/org/m/blob/v1/c.bin#L3":                        "org/m@v1 c.bin",
	"https://mirror/hf/gpt2/resolve/main/c.bin":                      "gpt2@main c.bin",
	"https://mirror/hf/org/tree/tree/main":                           "org/tree@main",
	"https://mirror/hf/org/m/tree/refs%2Fpr%2F1/onnx/":               "org/m@refs/pr/1 onnx",
	"https://mirror/hf/org/m/resolve/refs/pr/1/c.bin":                "org/m@refs/pr/1 c.bin",
	"https://mirror/hf/org/m/commit/abc":                             "org/m@abc",
	"https://mirror/hf/datasets/org/d/resolve/main/c.parquet":        "datasets/org/d@main c.parquet",
	"https://mirror/hf/org/m-3.1/":                                   "org/m-3.1@main ?",
	"https://huggingface.co/org/m.gguf?library=x":                    "org/m.gguf@main",
	"https://hf.co/datasets/org/d":                                   "datasets/org/d@main",
	"hf://gpt2":                                                      "gpt2@main",
	"hf://gpt2@v1/c.bin":                                             "gpt2@v1 c.bin",
	"hf://models/org/m/a@b/c.bin":                                    "org/m@main a@b/c.bin",
	"hf://org/m@a%2Fb/100%25":                                        "org/m@a/b 100%25",
	"hf://datasets/org/d@refs/convert/parquet/x":                     "datasets/org/d@refs/convert/parquet x",
	"datasets/org/d@v1":                                              "datasets/org/d@v1",
}

func TestAddressesOnTheHub(t *testing.T) {
	for text, want := range hubAddresses {
		address, err := ParseAddress(text)
		address = address.OnHub(mirror)
		got := address.String() + " " + address.Path
		if address.Ambiguous {
			got += "?"
		}
		if strings.TrimSpace(got) != want || err != nil {
			t.Errorf("%s is %q (%v), want %q", text, got, err, want)
		}
	}
}

func TestOtherURLsStayURLs(t *testing.T) {
	for _, text := range []string{
		"https://mirror/org/m/resolve/main/c.bin", "https://mirror/hfx/org/m", "https://mirror:8443/hf/org/m",
		"https://mirror.example/hf/org/m", "https://huggingface.co.example/org/m", "https://cdn.hf.co/org/m",
		"https://mirror/hf/", "https://mirror/hf/files/weights.bin", "https://mirror/hf/a/b/c",
		"https://mirror/hf/org/m/raw/main/c.bin", "https://mirror/hf/org/m/resolve/main/..%2Fc",
	} {
		address, err := ParseAddress(text)
		if got := address.OnHub(mirror); got.URL != text || got.Repo != "" || err != nil {
			t.Errorf("%s is %#v (%v)", text, got, err)
		}
	}
}

func TestStatedDigests(t *testing.T) {
	digest := manifest.Hash{0xab}
	for text, states := range map[string]bool{
		"v2/m/blobs/sha256:HEX": true, "blobs/sha256%3aHEX?x=1": true, "blobs/sha256-HEX": true, "sha256/HEX": true,
		"c.bin#sha256=HEX": true, "HEX": false, "sha256:HEX/c.bin": false, "c.bin?of=/sha256:HEX": false,
	} {
		address, err := ParseAddress("https://host/" + strings.Replace(text, "HEX", digest.String(), 1))
		if (address.SHA256 == digest) != states || err != nil {
			t.Errorf("%s states %s (%v)", text, address.SHA256, err)
		}
	}
	for _, text := range []string{"https://host/a#sha256=ab", "hf://", "hf://org/m@", "hf://org/m/../c", "hf://org//c"} {
		if _, err := ParseAddress(text); !errcode.Is(err, errcode.Invalid) {
			t.Errorf("%s gives %v", text, err)
		}
	}
}

func FuzzParseAddress(f *testing.F) {
	for text := range hubAddresses {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		address, err := ParseAddress(text)
		if err != nil {
			return
		}
		address = address.OnHub(mirror)
		// The node parses the target again, and must find the same one.
		if again, err := ParseTarget(address.String()); again != address.Target || err != nil {
			t.Fatalf("%q is %#v, but its target's text is %#v, %v", text, address, again, err)
		}
		if address.Path != "" && (address.Repo == "" || manifest.CheckPath(address.Path) != nil) {
			t.Fatalf("%q is %#v", text, address)
		}
	})
}

func TestHubOwnersAreOnlyThoseThatAURLCanBeAbout(t *testing.T) {
	for address, want := range map[string]string{
		"http://hub/base/org/team/raw/main/team/file":     "org",
		"http://hub/base/api/datasets/org/team/refs":      "org",
		"http://hub/base//v2/./team%2Fname/manifests/new": "team",
		"http://hub/base/api/users/team/likes":            "users team",
		"http://hub/base/api/whoami-v2":                   "",
		"https://hf.co/spaces/team/name/raw/main/app.py":  "team",
		"http://elsewhere/team/name":                      "",
	} {
		if got := strings.Join(HubOwners(address, "http://hub/base"), " "); got != want {
			t.Errorf("%s: got %q, want %q", address, got, want)
		}
	}
}

func TestABucketOfTheHubIsNotReadAsAModel(t *testing.T) {
	for _, text := range []string{"hf://buckets/org/name", "hf://buckets/org/name/a.bin", "hf://buckets/org", "buckets/org", "buckets/org/name"} {
		if address, err := ParseAddress(text); err == nil || !strings.Contains(err.Error(), "storage bucket") {
			t.Errorf("%s gives %+v, %v", text, address, err)
		}
	}
	for _, url := range []string{"https://huggingface.co/buckets/org/resolve/main/a.bin", "https://huggingface.co/buckets/org"} {
		if address, err := ParseAddress(url); err != nil || address.OnHub("https://huggingface.co").Repo != "" {
			t.Errorf("%s is read as a repository (%v)", url, err)
		}
	}
}
