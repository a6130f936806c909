package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/source"
)

// locate turns a URL of the node's hub into a repository, a revision and a path. It completes a short identifier,
// and returns any other address as it is.
func locate(ctx context.Context, node local.Client, settings config.Settings, given source.Address, token string,
	waiting func(reason string),
) (source.Address, error) {
	if given.ShortID != "" {
		id, err := node.Expand(ctx, given.ShortID, cmp.Or(token, origin.Token()), waiting)
		return source.Address{Target: source.Target{ID: id}}, err
	}
	if given.Origin() != source.HTTPOrigin {
		return given, nil
	}
	hub, err := node.Hub(ctx)
	if err != nil {
		return given, err
	}
	found := given.OnHub(cmp.Or(hub, settings.Hub))
	if !found.Ambiguous {
		return found, nil
	}
	// The URL is a plain file's only if the hub shows no such repository.
	_, err = resolveOnly(ctx, node, found, token, waiting)
	problem, refused := errors.AsType[*errcode.Error](err)
	if !refused || problem.Gated || problem.Kind != errcode.RepoNotFound && problem.Kind != errcode.Denied {
		return found, err
	}
	if _, err := resolveOnly(ctx, node, given, token, waiting); err != nil {
		return given, fmt.Errorf("%w\nRead as a repository's page, the URL fails too: %s", err, problem.Message)
	}
	return given, nil
}

// credentialFor returns the credential for an address. The token, if set, is from --token, and stands for the user's own
// wherever that would be used.
func credentialFor(address source.Address, token string) *origin.Credential {
	if token != "" && address.Origin().TakesHubToken() {
		return origin.FixedCredential(token)
	}
	return origin.CredentialFor(address)
}

// resolveOnly asks what an address means, and fetches nothing.
func resolveOnly(ctx context.Context, node local.Client, address source.Address, token string, waiting func(reason string),
) (resolved local.Resolved, err error) {
	err = credentialFor(address, token).Use(ctx, func(token string) error {
		remote, err := node.Resolve(ctx, address.Target, token, waiting)
		if err == nil {
			resolved = remote.Resolved
			remote.Close()
		}
		return err
	})
	return resolved, err
}
