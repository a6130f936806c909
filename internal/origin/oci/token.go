package oci

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net/url"
	"os"
	"slices"
	"strings"

	"oras.land/oras-go/v2/registry/remote/auth"
	"oras.land/oras-go/v2/registry/remote/credentials"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Token returns the calling user's login for a repository's registry, from Docker's settings, or nothing if there is none.
// If Docker's settings cannot be used, trouble says why. A public artifact needs none of them.
func Token(ctx context.Context, repo string) (token, trouble string) {
	if _, err := os.UserHomeDir(); err != nil && os.Getenv("DOCKER_CONFIG") == "" {
		return "", "neither HOME nor DOCKER_CONFIG is set, so no login was looked for"
	}
	store, err := credentials.NewStoreFromDocker(credentials.StoreOptions{})
	if err != nil {
		return "", "no login was sent: " + err.Error()
	}
	name := loginName(repo)
	// The library has read the same file, and would have failed if it could not be used.
	text, _ := os.ReadFile(store.ConfigPath())
	if c := (dockerConfig{}); json.Unmarshal(text, &c) == nil && c.CredsStore == "" && c.CredHelpers[name] == "" {
		name = cmp.Or(c.choose(repo), name)
	}
	if token, err = tokenIn(ctx, store, name, repo); err != nil {
		// The library quotes an entry that it cannot split, and that may be a password.
		why, _, _ := strings.Cut(err.Error(), "'")
		return "", "no login was sent, since " + store.ConfigPath() + " or its credential helper gave none: " + strings.TrimSpace(why)
	}
	return token, ""
}

// TokenFrom is Token for the text of a Docker config file, as in a Kubernetes pull secret. It runs no credential helper.
func TokenFrom(ctx context.Context, config []byte, repo string) (token string, ok bool) {
	var all dockerConfig
	if json.Unmarshal(config, &all) != nil {
		return "", false
	}
	name := all.choose(repo)
	if name == "" {
		return "", false
	}
	// The library decodes a login, but would take any of those that have the same host.
	const only = "registry"
	config, _ = json.Marshal(dockerConfig{Auths: map[string]savedLogin{only: all.Auths[name]}}) // It has only strings.
	store, err := credentials.NewMemoryStoreFromDockerConfig(config)
	if err == nil {
		token, err = tokenIn(ctx, store, only, repo)
	}
	return token, err == nil && token != ""
}

// dockerConfig is what a Docker config file says about logins.
type dockerConfig struct {
	Auths       map[string]savedLogin `json:"auths"`
	CredsStore  string                `json:"credsStore"`
	CredHelpers map[string]string     `json:"credHelpers"`
}

type savedLogin struct {
	Auth          string `json:"auth"`
	Username      string `json:"username"`
	Password      string `json:"password"`
	IdentityToken string `json:"identitytoken"`
	RegistryToken string `json:"registrytoken"`
}

// choose returns the name of the login for a repository, or nothing. Of those for its registry, that is the one with the longest
// path that leads to the repository. One with another path comes last, since Docker ignores paths.
func (c dockerConfig) choose(repo string) (chosen string) {
	registry, _ := splitLoginName(loginName(repo))
	_, repository := source.SplitOCI(repo)
	best := -1
	// Among equals, the name that is spelled most plainly wins.
	plainer := func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }
	for _, name := range slices.SortedFunc(maps.Keys(c.Auths), plainer) {
		host, path := splitLoginName(name)
		if host != registry || c.Auths[name] == (savedLogin{}) {
			continue
		}
		fit := 0
		if strings.HasPrefix("/"+repository+"/", path) {
			fit = len(path)
		}
		if fit > best {
			chosen, best = name, fit
		}
	}
	return chosen
}

// splitLoginName returns a name's host without the usual port, and its path without the API's version and with a slash at each end.
func splitLoginName(name string) (host, path string) {
	host, path, _ = strings.Cut(strings.TrimPrefix(strings.TrimPrefix(name, "http://"), "https://"), "/")
	path = strings.TrimRight("/"+path, "/") + "/"
	if strings.HasPrefix(path, "/v1/") || strings.HasPrefix(path, "/v2/") {
		path = path[len("/v1"):]
	}
	return strings.TrimSuffix(host, ":443"), path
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
