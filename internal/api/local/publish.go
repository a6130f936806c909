package local

import (
	"cmp"
	"context"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/names"
	"github.com/kettle-swarm/kettle/internal/node/plan"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Namer is a Node that deals in published names and short identifiers.
type Namer interface {
	// MayPublish reports whether a user who is not an operator may publish and unpublish.
	MayPublish(uid int) bool
	// Publish returns once a tag is bound to the files, and two machines have both on their disks. It calls confirm
	// after storing the files and before binding the tag.
	Publish(ctx context.Context, target source.Target, part source.Part, shards source.Shards, files []Addition, folder bool,
		waiting func(reason string), confirm func() error) (Publication, error)
	// Unpublish ends a tag.
	Unpublish(ctx context.Context, target source.Target, waiting func(reason string)) (Publication, error)
	// Retire ends all but the latest few tags of a name, and the target's own.
	Retire(ctx context.Context, target source.Target, keep int, waiting func(reason string)) (Publication, error)
	// Alias makes an alias name a tag, or removes it if the tag is empty.
	Alias(ctx context.Context, alias source.Target, tag string, waiting func(reason string)) (Publication, error)
	// Tags lists the tags of a name, the latest last, or the latest tag of each name in a namespace.
	Tags(ctx context.Context, name string, waiting func(reason string)) (Publication, error)
	// Drain returns once no published release depends on the node. With undo, it lets the node keep releases again.
	Drain(ctx context.Context, undo bool, waiting func(reason string)) (Publication, error)
	// Drained reports whether the node is being retired.
	Drained() bool
	// Expand returns the identifier that starts with a prefix.
	Expand(ctx context.Context, prefix, token string, waiting func(reason string)) (manifest.Hash, error)
}

// Publication is the outcome of a command on published names.
type Publication = names.Outcome

type publishRequest struct {
	addRequest
	// A part has PartOf in place of Name, so that no daemon can take a part for the whole. A job's command may be of
	// another release than the daemon, and may outlast an upgrade.
	Name   string `json:"name"`
	PartOf string `json:"part_of,omitempty"`
	// AheadOf takes the place of that for [source.Shards.Next], so that no daemon can take it for an empty part.
	AheadOf string `json:"ahead_of,omitempty"`
	// Part and Shards are set for a release in parts.
	Part   source.Part   `json:"part,omitzero"`
	Shards source.Shards `json:"shards,omitzero"`
}

type retireRequest struct {
	Name string `json:"name"`
	Keep int    `json:"keep"`
}

type aliasRequest struct {
	Name string `json:"name"`
	Tag  string `json:"tag,omitempty"`
}

type drainRequest struct {
	Undo bool `json:"undo,omitempty"`
}

type expandRequest struct {
	Prefix string `json:"prefix"`
	Token  string `json:"token,omitempty"`
}

// Publish gives files a name in the fleet, unless confirm, which is called once the node has stored them, fails.
func (c Client) Publish(ctx context.Context, target source.Target, part source.Part, shards source.Shards, files []Addition, folder bool,
	waiting func(reason string), confirm func() error,
) (Publication, error) {
	r := publishRequest{addRequest: addRequest{len(files), folder}, Name: target.String(), Part: part, Shards: shards}
	if shards.Next != "" {
		r.Name, r.AheadOf = "", r.Name
	} else if part != (source.Part{}) {
		r.Name, r.PartOf = "", r.Name
	}
	return publication(c.await(ctx, request{Publish: &r}, files, waiting, confirm))
}

// Unpublish ends a tag.
func (c Client) Unpublish(ctx context.Context, target source.Target, waiting func(reason string)) (Publication, error) {
	return publication(c.await(ctx, request{Unpublish: target.String()}, nil, waiting, nil))
}

// Retire ends all but the latest few tags of a name, and the target's own.
func (c Client) Retire(ctx context.Context, target source.Target, keep int, waiting func(reason string)) (Publication, error) {
	return publication(c.await(ctx, request{Retire: &retireRequest{target.String(), keep}}, nil, waiting, nil))
}

// Alias makes an alias name a tag, or removes it if the tag is empty.
func (c Client) Alias(ctx context.Context, alias source.Target, tag string, waiting func(reason string)) (Publication, error) {
	return publication(c.await(ctx, request{Alias: &aliasRequest{alias.String(), tag}}, nil, waiting, nil))
}

// Tags lists the tags of a published name, the latest last, or the latest tag of each name in a namespace.
func (c Client) Tags(ctx context.Context, name string, waiting func(reason string)) (Publication, error) {
	return publication(c.await(ctx, request{Tags: name}, nil, waiting, nil))
}

// Drain has other machines take over the published releases that depend on the node, or undoes that.
func (c Client) Drain(ctx context.Context, undo bool, waiting func(reason string)) (Publication, error) {
	return publication(c.await(ctx, request{Drain: &drainRequest{undo}}, nil, waiting, nil))
}

func publication(r reply, err error) (Publication, error) {
	if err == nil && r.Publication == nil {
		err = errUnexpected
	}
	if err != nil {
		return Publication{}, err
	}
	return *r.Publication, nil
}

// Expand returns the one identifier in the fleet that starts with a prefix.
func (c Client) Expand(ctx context.Context, prefix, token string, waiting func(reason string)) (manifest.Hash, error) {
	r, err := c.await(ctx, request{Expand: &expandRequest{prefix, token}}, nil, waiting, nil)
	if err == nil && r.ID.IsZero() {
		err = errUnexpected
	}
	return r.ID, err
}

// await sends a request and its files, and returns the first reply that is the outcome.
func (c Client) await(ctx context.Context, first request, files []Addition, waiting func(reason string),
	confirm func() error,
) (reply, error) {
	first.Plan = c.Plan
	call, err := c.start(ctx, first)
	if err != nil {
		return reply{}, err
	}
	defer call.hangUp()
	lent := watchOriginals(files)
	defer lent.watch.Close()
	for _, f := range lent.files {
		call.tell(request{File: &f}, f.File)
	}
	for {
		r, _, err := call.next()
		switch {
		case err == nil && r.Waiting != "":
			waiting(r.Waiting)
		case err == nil && r.Borrow != nil:
			if err := call.lend(lent.files, append([]int{*r.Borrow}, r.Also...)); err != nil {
				return reply{}, err
			}
		case err == nil && r.AskUntouched:
			call.tell(request{Untouched: lent.untouched()}, nil)
			lent.watch.Close() // That takes milliseconds, which pass while the node goes on.
		case err == nil && c.takePlan(call, r):
		case err == nil && r.Stored && confirm != nil:
			if err := confirm(); err != nil {
				return reply{}, err
			}
			call.tell(request{Keep: true}, nil)
		default:
			return r, err
		}
	}
}

// names answers the calls of a Namer.
func (x *exchange) names(ctx context.Context, r request) error {
	node, ok := x.node.(Namer)
	if !ok {
		return errUnexpected
	}
	if r.Expand != nil {
		if !source.IsShortID(r.Expand.Prefix) {
			return errUnexpected
		}
		id, err := node.Expand(ctx, r.Expand.Prefix, r.Expand.Token, x.waiting)
		if err != nil {
			return err
		}
		return x.send(reply{ID: id}, nil)
	}
	if r.Drain != nil && !x.fromOperator() {
		return errcode.New(errcode.Denied, "only root and the daemon's own user may run `kettle drain`; try sudo")
	}
	if uid, err := x.user(); err != nil || r.Tags == "" && !x.fromOperator() && !node.MayPublish(uid) {
		return errcode.New(errcode.Denied, "only root, the daemon's own user and those that `kettle serve --publisher` "+
			"lists may publish or unpublish; ask the operator to add you")
	}
	outcome, err := x.actOnName(ctx, node, r, x.waiting)
	if err != nil {
		return err
	}
	return x.send(reply{Publication: &outcome}, nil)
}

func (x *exchange) actOnName(ctx context.Context, node Namer, r request, waiting func(string),
) (outcome Publication, err error) {
	name := r.Unpublish
	switch {
	case r.Drain != nil:
		return drainOnce(ctx, node, r.Drain.Undo, waiting)
	case r.Tags != "":
		return node.Tags(ctx, r.Tags, waiting)
	case r.Alias != nil:
		alias, err := source.ParseAlias(r.Alias.Name, r.Alias.Tag)
		if err != nil {
			return outcome, err
		}
		return node.Alias(ctx, alias, r.Alias.Tag, waiting)
	case r.Publish != nil && r.Publish.Part != (source.Part{}):
		if name, err = cmp.Or(r.Publish.PartOf, r.Publish.AheadOf), r.Publish.Part.Check(); err != nil {
			return outcome, err
		}
	case r.Publish != nil:
		name = r.Publish.Name
	case r.Retire != nil:
		name = r.Retire.Name
	}
	parse := source.ParsePublished
	if r.Publish != nil {
		parse = source.ParseNewTag
	}
	target, err := parse(name)
	switch {
	case err != nil:
		return outcome, err
	case r.Retire != nil:
		return node.Retire(ctx, target, max(r.Retire.Keep, 1), waiting)
	case r.Publish == nil:
		return node.Unpublish(ctx, target, waiting)
	}
	publish := func(files []Addition) (err error) {
		outcome, err = node.Publish(ctx, target, r.Publish.Part, r.Publish.Shards, files, r.Publish.Folder, waiting,
			func() error { return x.confirmStored(ctx) })
		return err
	}
	if r.Publish.Files == 0 && r.Publish.Part != (source.Part{}) {
		err = publish(nil)
	} else {
		err = x.withAdditions(ctx, r.Publish.addRequest, publish)
	}
	return outcome, err
}

// drainOnce goes on after a restart only if the machine is still as the command left it. Otherwise it might undo a later one.
func drainOnce(ctx context.Context, node Namer, undo bool, waiting func(string)) (Publication, error) {
	if resumed := plan.Of(ctx).Begun && node.Drained() != undo; !resumed {
		if err := beginOnce(ctx); err != nil {
			return Publication{}, err
		}
	}
	return node.Drain(ctx, undo, waiting)
}
