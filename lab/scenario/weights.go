package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/lab/weights"
)

// Branch splits the repository's name into that on the hub and a branch, which is empty for the default one.
func (r Repo) Branch() (name, branch string) {
	name, branch, _ = strings.Cut(r.Name, "@")
	return name, branch
}

// HasWeights reports whether the shards hold generated weights, and not random bytes.
func (r Repo) HasWeights() bool { return r.Weights || r.From != "" }

func (s *Scenario) checkWeights(i int, repo Repo) error {
	switch from := s.repo(repo.From); {
	case repo.From == "" && repo.Change != "":
		return errors.New("change needs from: the repository that it changes")
	case !repo.HasWeights() && repo.Metadata > 0:
		return errors.New("metadata needs weights")
	case !repo.HasWeights():
		return nil
	case repo.Skew > 0 || repo.Period > 0 || repo.Shards > weights.MaxShards:
		return fmt.Errorf("weights take no skew or period, and at most %d shards", weights.MaxShards)
	case repo.From == "" && repo.Size < weights.MinSize:
		return fmt.Errorf("weights need a size of at least %v", Bytes(weights.MinSize))
	case repo.From == "":
		return nil
	case from < 0 || from >= i || !s.Repos[from].HasWeights():
		return fmt.Errorf("from = %q must name an earlier repository that has weights", repo.From)
	case repo.Size > 0:
		return errors.New("a successor has the size of the repository that it comes from")
	case repo.Change != "" && !slices.Contains(weights.Changes(), repo.Change):
		return fmt.Errorf("there is no change %q: choose from %v", repo.Change, weights.Changes())
	}
	return nil
}

// checkpoint describes the weights of a repository that has some.
func (p *Plan) checkpoint(repo Repo) weights.Checkpoint {
	c := weights.Checkpoint{Model: fmt.Sprint(p.Seed, " ", repo.Name), Size: int64(repo.Size), Shards: 1}
	if repo.From != "" {
		c = p.checkpoint(p.Repos[p.repo(repo.From)])
	}
	if repo.Change != "" {
		c.History = append(c.History, weights.Training{Change: repo.Change, Label: repo.Name})
	}
	c.Shards = cmp.Or(repo.Shards, c.Shards)
	c.Metadata = cmp.Or(int(repo.Metadata), c.Metadata)
	return c
}

// Weights returns the shards of a repository's weights, by path. There are none if it holds random bytes.
func (p *Plan) Weights(repo Repo) map[string]weights.Shard {
	if !repo.HasWeights() {
		return nil
	}
	shards := p.checkpoint(repo).Files()
	byPath := map[string]weights.Shard{}
	for i, shard := range shards {
		byPath[shardPath(i, len(shards))] = shard
	}
	return byPath
}
