package scenario

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"
)

// Plan is a scenario with its random choices made.
type Plan struct {
	*Scenario
	// Seed is the seed that made them.
	Seed  uint64
	Nodes []Node
	// Files holds each repository's files, in the order of Repos.
	Files [][]File
	Held  []Held
	// Pulls are in order of time.
	Pulls []Pull
}

// Node is one machine. Site indexes Sites, and Index counts within the site.
type Node struct {
	Name        string
	Site, Index int
	Link        NodeLink
	// Groups holds the names of the [[link]] entries that selected it.
	Groups []string
}

// NodeLink is a node's link. Rates are bytes a second, and zero is unlimited or the default.
type NodeLink struct {
	Up, Down int64
	Queue    time.Duration
}

// File is one file of a repository.
type File struct {
	Path string
	Size int64
}

// Held says that a node has a repository beforehand. Both are indexes.
type Held struct {
	Node, Repo int
	Pull       bool
}

// Pull is one run of `kettle pull`. Node and Repo are indexes.
type Pull struct {
	Node, Repo       int
	At, Timeout      time.Duration
	Include, Exclude []string
	// Files are those that the globs select.
	Files         []File
	Fails, Urgent bool
}

// Plan makes the scenario's random choices from a seed.
func (s *Scenario) Plan(seed uint64) (*Plan, error) {
	p := &Plan{Scenario: s, Seed: seed}
	random := rand.New(rand.NewPCG(seed, 0))
	link := Shape{s.Links.Node, s.Links.Up, s.Links.Down, s.Links.Queue}.Apply(NodeLink{})
	for i, site := range s.Sites {
		for index := range site.Nodes {
			p.Nodes = append(p.Nodes, Node{Name: nodeName(site.Name, index), Site: i, Index: index, Link: link})
		}
	}
	for _, repo := range s.Repos {
		p.Files = append(p.Files, p.files(repo, random))
	}
	err := errors.Join(
		checkEach("link", s.Overrides, func(_ int, link Link) error { return p.addLink(link, random) }),
		checkEach("hold", s.Holds, func(_ int, hold Hold) error { return p.addHold(hold, random) }),
		checkEach("ask", s.Asks, func(_ int, ask Ask) error { return p.addAsk(ask, random) }))
	if err != nil {
		return nil, err
	}
	slices.SortStableFunc(p.Pulls, func(a, b Pull) int { return cmp.Compare(a.At, b.At) })
	return p, nil
}

// files lists a repository's files: first its shards, and then the others.
func (p *Plan) files(repo Repo, random *rand.Rand) []File {
	var files []File
	if shards := p.Weights(repo); shards != nil {
		for _, path := range slices.Sorted(maps.Keys(shards)) {
			files = append(files, File{path, shards[path].Size()})
		}
	} else {
		files = repo.randomShards(random)
	}
	for _, name := range slices.Sorted(maps.Keys(repo.Files)) {
		files = append(files, File{name, int64(repo.Files[name])})
	}
	return files
}

func shardPath(index, shards int) string {
	return fmt.Sprintf("model-%05d-of-%05d.safetensors", index+1, shards)
}

// randomShards divides the repository's size among its shards.
func (r Repo) randomShards(random *rand.Rand) []File {
	var files []File
	weights, weightLeft, sizeLeft := make([]float64, r.shards()), 0.0, int64(r.Size)
	for i := range weights {
		weights[i] = 1 + r.Skew*(2*random.Float64()-1)
		weightLeft += weights[i]
	}
	for i, weight := range weights {
		size := sizeLeft
		if i < len(weights)-1 {
			size = int64(float64(sizeLeft) * weight / weightLeft)
		}
		files = append(files, File{shardPath(i, len(weights)), size})
		weightLeft, sizeLeft = weightLeft-weight, sizeLeft-size
	}
	return files
}

func (p *Plan) addLink(link Link, random *rand.Rand) error {
	if link.Between != nil {
		return nil
	}
	nodes, err := draw(p.Select(link.Selection), link.Count, random)
	for _, n := range nodes {
		p.Nodes[n].Link = link.Apply(p.Nodes[n].Link)
		p.Nodes[n].Groups = append(p.Nodes[n].Groups, link.Name)
	}
	return err
}

func (p *Plan) addHold(hold Hold, random *rand.Rand) error {
	nodes, err := draw(p.Select(hold.Selection), hold.Count, random)
	for _, n := range nodes {
		p.Held = append(p.Held, Held{n, max(p.repo(hold.Repo), 0), hold.Pull})
	}
	return err
}

func (p *Plan) addAsk(ask Ask, random *rand.Rand) error {
	repos := map[int]int{}
	var candidates []int
	for _, n := range p.Select(ask.Selection) {
		open := p.openRepos(n, ask)
		if len(open) > 0 {
			repos[n] = p.drawRepo(open, random)
			candidates = append(candidates, n)
		}
	}
	nodes, err := draw(candidates, ask.Count, random)
	for _, n := range nodes {
		pull := Pull{
			Node: n, Repo: repos[n], Include: ask.Include, Exclude: ask.Exclude, Fails: ask.Fails, Urgent: ask.Urgent,
			At:      p.Repos[repos[n]].Release + ask.At + time.Duration(random.Float64()*float64(ask.Spread)),
			Timeout: cmp.Or(ask.Timeout, p.Timeout),
			Files:   ask.filter(p.Files[repos[n]]),
		}
		if len(pull.Files) == 0 {
			return fmt.Errorf("the globs select no file of %s", p.Repos[pull.Repo].Name)
		}
		p.Pulls = append(p.Pulls, pull)
	}
	return err
}

// openRepos lists the repositories that the ask could give a node.
func (p *Plan) openRepos(node int, ask Ask) []int {
	var open []int
	for i, repo := range p.Repos {
		taken := slices.ContainsFunc(p.Held, func(h Held) bool { return h.Node == node && h.Repo == i }) ||
			slices.ContainsFunc(p.Pulls, func(q Pull) bool { return q.Node == node && q.Repo == i })
		if (ask.Repo == "" || ask.Repo == repo.Name) && (!taken || len(ask.Nodes) > 0) {
			open = append(open, i)
		}
	}
	return open
}

// drawRepo picks by popularity: each repository draws an exponential waiting
// time at that rate, and the first to come wins.
func (p *Plan) drawRepo(repos []int, random *rand.Rand) int {
	waits := map[int]float64{}
	for _, i := range repos {
		waits[i] = random.ExpFloat64() / cmp.Or(p.Repos[i].Popularity, 1)
	}
	return slices.MinFunc(repos, func(a, b int) int { return cmp.Compare(waits[a], waits[b]) })
}

func (a Ask) filter(files []File) []File {
	return slices.DeleteFunc(slices.Clone(files), func(f File) bool {
		return len(a.Include) > 0 && !matches(a.Include, f.Path) || matches(a.Exclude, f.Path)
	})
}

func matches(globs []string, name string) bool {
	return slices.ContainsFunc(globs, func(glob string) bool {
		ok, err := path.Match(glob, name)
		return ok && err == nil
	})
}

// Select returns the indexes of the selected nodes, whatever the count.
func (p *Plan) Select(sel Selection) []int {
	var nodes []int
	for i, n := range p.Nodes {
		named := len(sel.Nodes) == 0 || slices.Contains(sel.Nodes, n.Name)
		inSite := sel.Site == "" || sel.Site == p.Sites[n.Site].Name
		inGroup := sel.Group == "" || slices.Contains(n.Groups, sel.Group)
		excepted := sel.Except != "" && slices.Contains(n.Groups, sel.Except)
		if named && inSite && inGroup && !excepted {
			nodes = append(nodes, i)
		}
	}
	return nodes
}

// draw picks count of the nodes at random, or all of them if count is zero.
func draw(nodes []int, count int, random *rand.Rand) ([]int, error) {
	if len(nodes) < max(count, 1) {
		return nil, fmt.Errorf("needs %d nodes, and only %d are left", max(count, 1), len(nodes))
	}
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	return nodes[:cmp.Or(count, len(nodes))], nil
}

// OriginRate returns the rate of a site's origin link.
func (s *Scenario) OriginRate(site int) Bytes { return cmp.Or(s.Sites[site].Origin, s.Links.Origin) }

// Between returns the link between two sites.
func (s *Scenario) Between(a, b int) (Bytes, Path) {
	rate := s.Links.Between
	path := s.Links.Path
	for _, link := range s.Overrides {
		if slices.Contains(link.Between, s.Sites[a].Name) && slices.Contains(link.Between, s.Sites[b].Name) {
			rate = cmp.Or(link.Rate, rate)
			path = Path{cmp.Or(link.RoundTrip, path.RoundTrip), cmp.Or(link.Loss, path.Loss)}
		}
	}
	return rate, path
}

// Shaped reports whether the scenario says anything of links but the origin's rate.
func (s *Scenario) Shaped() bool {
	racked := slices.ContainsFunc(s.Sites, func(site Site) bool { return site.Racks.Size > 0 })
	return s.Links != Links{Origin: s.Links.Origin} || len(s.Overrides) > 0 || racked
}

// Footprint returns the bytes that the nodes will store, at one copy of each
// file on each node that has it.
func (p *Plan) Footprint() int64 {
	if p.Dedupe > 0 {
		return int64(p.Dedupe)
	}
	type stored struct {
		node, repo int
		path       string
	}
	seen := map[stored]bool{}
	var total int64
	add := func(node, repo int, files []File) {
		for _, f := range files {
			if key := (stored{node, repo, f.Path}); !seen[key] {
				seen[key] = true
				total += f.Size
			}
		}
	}
	for _, h := range p.Held {
		add(h.Node, h.Repo, p.Files[h.Repo])
	}
	for _, pull := range p.Pulls {
		add(pull.Node, pull.Repo, pull.Files)
	}
	return total
}
