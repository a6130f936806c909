package oci

import "testing"

func TestAPullSecretGivesOnlyItsOwnRegistrysLogin(t *testing.T) {
	const secret = `{"credsStore": "absent", "auths": {
		"r.example:5000": {"username": "ann", "password": "a"}, "https://index.docker.io/v1/": {"auth": "Ym9iOmI="}}}`
	for repo, want := range map[string]string{"oci://r.example:5000/m": "ann", "oci://docker.io/org/m": "bob", "oci://r.example/m": ""} {
		token, ok := TokenFrom(t.Context(), []byte(secret), repo)
		if got := loginIn(token, repo).Username; got != want || ok != (want != "") || loginIn(token, "oci://other.example/m").Username != "" {
			t.Errorf("%s gets the login of %q", repo, got)
		}
	}
}
