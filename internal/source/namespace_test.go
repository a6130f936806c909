package source

import "testing"

func TestAKindOfRepositoryIsNoNamespaceInAnySpelling(t *testing.T) {
	for _, name := range []string{"models", "Models", "MODELS", "datasets", "Datasets", "Spaces"} {
		if CheckNamespace(name) == nil {
			t.Errorf("%s is accepted", name)
		}
	}
	if err := CheckNamespace("Team"); err != nil {
		t.Error(err)
	}
}

func TestAWordThatStartsTheHubsOwnPathsIsNoNamespace(t *testing.T) {
	for _, name := range []string{"api", "API", "buckets", "resolve-cache", "v2"} {
		if CheckNamespace(name) == nil {
			t.Errorf("%s is accepted", name)
		}
	}
}
