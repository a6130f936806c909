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
func locate(ctx context.Context, node local.Client, settings config.Settings, given source.Address,
	waiting func(reason string),
) (source.Address, error) {
	if given.ShortID != "" {
		id, err := node.Expand(ctx, given.ShortID, origin.Token(), waiting)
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
	err = tryResolve(ctx, node, found, waiting)
	problem, refused := errors.AsType[*errcode.Error](err)
	if !refused || problem.Gated || problem.Kind != errcode.RepoNotFound && problem.Kind != errcode.Denied {
		return found, err
	}
	if err := tryResolve(ctx, node, given, waiting); err != nil {
		return given, fmt.Errorf("%w\nRead as a repository's page, the URL fails too: %s", err, problem.Message)
	}
	return given, nil
}

func tryResolve(ctx context.Context, node local.Client, address source.Address, waiting func(reason string)) error {
	return origin.CredentialFor(address).Use(ctx, func(token string) error {
		remote, err := node.Resolve(ctx, address.Target, token, waiting)
		if err == nil {
			remote.Close()
		}
		return err
	})
}
