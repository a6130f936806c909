package runner

import (
	"bytes"
	"cmp"
	"context"
	"net"
	"net/netip"
	"path"
	"slices"

	"github.com/kettle-swarm/kettle/lab/client"
	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/machine"
	"github.com/kettle-swarm/kettle/lab/scenario"
)

// textTypes are the files that a hub keeps in git rather than in LFS.
var textTypes = []string{".json", ".md", ".txt"}

func (r *run) openHub(context.Context) (err error) {
	behaviour := r.plan.Hub
	cfg := hub.Config{Seed: r.plan.Seed, Epoch: r.lab.Epoch, LinkLifetime: behaviour.LinkLife, Identifiers: behaviour.Identifiers}
	cfg.Listen = func(network, address string) (l net.Listener, err error) {
		err = r.lab.Network.OnHub(func() (err error) { l, err = net.Listen(network, address); return err })
		return l, err
	}
	for i, site := range r.plan.Sites {
		cfg.Sites = append(cfg.Sites, hub.Site{
			Name:           site.Name,
			Listen:         netip.AddrPortFrom(r.lab.Network.Addresses().Hub(i), 0).String(),
			Rate:           int64(r.plan.OriginRate(i)),
			ConnectionRate: int64(behaviour.ConnectionRate),
			Latency:        behaviour.Latency,
			Quota:          hub.Quota{API: behaviour.Quota, Resolve: behaviour.Quota, Window: behaviour.QuotaWindow},
		})
	}
	if slices.ContainsFunc(r.plan.Repos, scenario.Repo.HasWeights) {
		r.note("the weights are synthetic, and floors count their raw bytes, so coding and deltas can beat the floor")
	}
	repos := make([]hub.Repo, len(r.plan.Repos))
	for i, repo := range r.plan.Repos {
		repos[i] = r.hubRepo(i)
		if _, branch := repo.Branch(); !repo.Bare && branch == "" {
			cfg.Repos = append(cfg.Repos, repos[i])
		}
		if repo.Bare || !r.Client.FollowsLinks() {
			for _, f := range repos[i].Files {
				cfg.Bare = append(cfg.Bare, hub.BareFile{
					Path: path.Join(repo.Name, f.Path), Size: f.Size, Data: f.Data, ETag: hub.ETag(repo.ETag),
				})
			}
		}
	}
	r.hub, err = hub.Start(cfg)
	for i, repo := range r.plan.Repos {
		if name, branch := repo.Branch(); err == nil && branch != "" {
			_, err = r.hub.Commit(name, branch, repos[i].Files)
		}
	}
	return err
}

func (r *run) hubRepo(i int) hub.Repo {
	repo := hub.Repo{Name: r.plan.Repos[i].Name}
	if token := r.plan.Hub.Token; token != "" {
		repo.Access, repo.Tokens = hub.Private, []string{token}
	}
	weights := r.plan.Weights(r.plan.Repos[i])
	for _, f := range r.plan.Files[i] {
		file := hub.File{
			Path: f.Path, Size: f.Size, Period: int64(r.plan.Repos[i].Period),
			Plain: slices.Contains(textTypes, path.Ext(f.Path)),
		}
		if shard, ok := weights[f.Path]; ok {
			file.Data = bytes.NewReader(shard.Bytes())
		}
		repo.Files = append(repo.Files, file)
	}
	return repo
}

func (r *run) barePath(repo int) string {
	return r.plan.Repos[repo].Name + "/" + r.plan.Files[repo][0].Path
}

// versions returns what the given files of a repository have been, oldest first.
func (r *run) versions(repo int, files []scenario.File) []history.Release {
	if r.plan.Repos[repo].Bare {
		return r.hub.BareVersions(r.barePath(repo))
	}
	versions := r.hub.Versions(r.plan.Repos[repo].Branch())
	for i := range versions {
		versions[i].Files = slices.DeleteFunc(versions[i].Files, func(e history.Entry) bool {
			return !slices.ContainsFunc(files, func(f scenario.File) bool { return f.Path == e.Path })
		})
	}
	return versions
}

// request spells out a pull for a client.
func (r *run) request(pull scenario.Pull) client.Request {
	m, repo := r.machines[pull.Node], r.plan.Repos[pull.Repo]
	request := client.Request{Target: repo.Name, Include: pull.Include, Exclude: pull.Exclude, To: m.Destination(repo.Name), Timeout: pull.Timeout}
	if repo.Bare {
		request.Target = r.hub.BareURL(m.Node.Site, r.barePath(pull.Repo))
	}
	for _, e := range r.versions(pull.Repo, pull.Files)[0].Files {
		url := r.hub.BareURL(m.Node.Site, path.Join(repo.Name, e.Path))
		if !repo.Bare && r.Client.FollowsLinks() {
			name, branch := repo.Branch()
			url = m.Node.Hub + "/" + path.Join(name, "resolve", cmp.Or(branch, hub.DefaultBranch), e.Path)
		}
		request.Files = append(request.Files, client.File{Path: e.Path, SHA256: e.SHA256, URL: url, Content: r.hub.Open(e.SHA256)})
	}
	return request
}

// askFor returns one of the plan's pulls as its machine takes it.
func (r *run) askFor(i int) machine.Ask {
	pull := r.plan.Pulls[i]
	ask := machine.Ask{Request: r.request(pull), Wanted: func() []history.Release { return r.versions(pull.Repo, pull.Files) }}
	ask.First = !r.tracker.siteHolds(pull.Node, ask.Files) && !slices.ContainsFunc(r.plan.Pulls[:i], func(earlier scenario.Pull) bool {
		return earlier.Repo == pull.Repo && r.plan.Nodes[earlier.Node].Site == r.plan.Nodes[pull.Node].Site
	})
	ask.Number = i
	r.tracker.want(pull.Node, ask.Files)
	ask.Starting = func() { r.tracker.noteStart(i, ask.Files) }
	if pull.Fails {
		ask.Expect = history.Failure
	}
	return ask
}

func (r *run) prepareClient(ctx context.Context) error {
	dir, err := r.folder("client")
	if err != nil {
		return err
	}
	var files []client.File
	for repo := range r.plan.Repos {
		for _, e := range r.versions(repo, r.plan.Files[repo])[0].Files {
			files = append(files, client.File{Path: e.Path, SHA256: e.SHA256, Content: r.hub.Open(e.SHA256)})
		}
	}
	return r.Client.Prepare(ctx, dir, files)
}
