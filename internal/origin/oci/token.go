package oci

import (
	"context"
	"encoding/json"
	"net/url"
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
	if token, err = tokenIn(ctx, store, loginName(repo), repo); err != nil {
		// The library quotes an entry that it cannot split, and that may be a password.
		why, _, _ := strings.Cut(err.Error(), "'")
		return "", "no login was sent, since " + store.ConfigPath() + " or its credential helper gave none: " + strings.TrimSpace(why)
	}
	return token, ""
}

// TokenFrom is Token for the text of a Docker config file, as in a Kubernetes pull secret. It runs no credential helper.
func TokenFrom(ctx context.Context, config []byte, repo string) (token string, ok bool) {
	store, err := credentials.NewMemoryStoreFromDockerConfig(config)
	if err == nil {
		host, _, _ := strings.Cut(strings.TrimPrefix(loginName(repo), "https://"), "/") // This store keeps no more of a name.
		token, err = tokenIn(ctx, store, host, repo)
	}
	return token, err == nil && token != ""
}

// loginName returns the name under which Docker saves the login for a repository's registry. Docker Hub's is a URL.
func loginName(repo string) string {
	host, _ := source.SplitOCI(repo)
	return credentials.ServerAddressFromRegistry(host)
}

func tokenIn(ctx context.Context, store credentials.Store, name, repo string) (string, error) {
	login, err := store.Get(ctx, name)
	if u := (url.URL{Host: name}); err == nil && login == auth.EmptyCredential && u.Port() == "" && !strings.Contains(name, "/") {
		// A repository's name has lost this port, but Docker saves a name as it was typed.
		login, err = store.Get(ctx, name+":443")
	}
	if err != nil || login == auth.EmptyCredential {
		return "", err
	}
	text, err := json.Marshal(login)
	return source.RegistryTokenPrefix(repo) + string(text), err
}

// loginIn returns the login in a token, if that is for a repository's registry.
func loginIn(token, repo string) (login auth.Credential) {
	if text, ok := strings.CutPrefix(token, source.RegistryTokenPrefix(repo)); !ok || json.Unmarshal([]byte(text), &login) != nil {
		return auth.EmptyCredential
	}
	return login
}
