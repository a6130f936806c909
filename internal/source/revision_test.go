package source

import "testing"

func TestSpellingsOfARevision(t *testing.T) {
	for _, c := range []struct {
		a, b string
		same bool
	}{
		{"main", "refs/heads/main", true},
		{"HEAD", "main", true},
		{"HEAD", "refs/heads/main", true},
		{"v1", "refs/tags/v1", true},
		{"a/b", "refs/heads/a/b", true},
		{"refs/pr/1", "refs/pr/1", true},
		{"refs/heads/v1", "refs/tags/v1", false},
		{"HEAD", "refs/tags/main", false},
		{"refs/pr/1", "1", false},
		{"main", "Main", false},
	} {
		if SameRevision(c.a, c.b) != c.same || SameRevision(c.b, c.a) != c.same {
			t.Errorf("%s and %s: want %t", c.a, c.b, c.same)
		}
	}
}

func TestARevisionMeansACommitByItsStartOrByAName(t *testing.T) {
	const commit = "abcdef0123456789abcdef0123456789abcdef01"
	for revision, want := range map[string]bool{
		commit: true, "abcdef0": true, "ABCDEF0": true, "refs/heads/main": true, "abcdef": false, "abcdef1": false, "dev": false,
	} {
		if MeansCommit(revision, commit, []string{"main"}) != want {
			t.Errorf("%s: want %t", revision, want)
		}
	}
}

func TestOnlyAnHTTPAddressStatesADigest(t *testing.T) {
	for url, want := range map[string]string{"https://a/w#sha256=00": "https://a/w", "s3://b/run#1": "s3://b/run#1"} {
		if got := WithoutDigest(url); got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
