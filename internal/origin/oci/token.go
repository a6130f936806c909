package oci

import (
	"context"
	"encoding/json"
	"os"
	"strings"

	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/credentials"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Token returns the calling user's login for a repository's registry, as Docker would find it, or nothing if there is none.
// If Docker's settings cannot be used, trouble says why. A public artifact needs none of them.
func Token(ctx context.Context, repo string) (token, trouble string) {
	if _, err := os.UserHomeDir(); err != nil && os.Getenv("DOCKER_CONFIG") == "" {
		return "", "neither HOME nor DOCKER_CONFIG is set, so no login was looked for"
	}
	store, err := credentials.NewStoreFromDocker(credentials.StoreOptions{})
	if err != nil {
		return "", "no login was sent: " + err.Error()
	}
	host, _ := source.SplitOCI(repo)
	login, err := store.Get(ctx, credentials.ServerAddressFromRegistry(host))
	if err != nil {
		// The library quotes an entry that it cannot split, and that may be a password.
		why, _, _ := strings.Cut(err.Error(), "'")
		return "", "no login was sent, since " + store.ConfigPath() + " or its credential helper gave none: " + strings.TrimSpace(why)
	}
	if login == auth.EmptyCredential {
		return "", ""
	}
	text, _ := json.Marshal(login) // It has only strings.
	return source.RegistryTokenPrefix(repo) + string(text), ""
}

// loginIn returns the login in a token, if that is for a repository's registry.
func loginIn(token, repo string) (login auth.Credential) {
	if text, ok := strings.CutPrefix(token, source.RegistryTokenPrefix(repo)); !ok || json.Unmarshal([]byte(text), &login) != nil {
		return auth.EmptyCredential
	}
	return login
}
