package scenario

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

var siteName = regexp.MustCompile(`^[a-z][a-z0-9]*$`)

// check reports every mistake in the scenario at once.
func (s *Scenario) check() error {
	var missing error
	if len(s.Sites) == 0 || len(s.Repos) == 0 || len(s.Asks) == 0 {
		missing = errors.New("a scenario needs at least one [[site]], one [[repo]] and one [[ask]]")
	}
	return errors.Join(missing, s.checkLinks(),
		checkEach("site", s.Sites, s.checkSite),
		checkEach("link", s.Overrides, s.checkLink),
		checkEach("repo", s.Repos, s.checkRepo),
		checkEach("hold", s.Holds, s.checkHold),
		checkEach("ask", s.Asks, s.checkAsk),
		checkEach("fault", s.Faults, s.checkFault))
}

func (s *Scenario) checkLinks() error {
	if !slices.Contains([]string{"", "cubic", "bbr"}, s.Links.Congestion) {
		return errors.New(`links.congestion must be "cubic" or "bbr", or be left out`)
	}
	if l := s.Links; l.SiteRoundTrip < 0 || (l.Packet != 0 && (l.Packet < 576 || l.Packet > 65535)) {
		return errors.New("links.site_round_trip cannot be negative, and links.packet is from 576 to 65535 bytes")
	}
	return s.Links.check()
}

func (p Path) check() error {
	if p.RoundTrip < 0 || p.Loss < 0 || p.Loss > 1 {
		return errors.New("round_trip cannot be negative, and loss is a fraction, from 0 to 1")
	}
	return nil
}

func checkEach[T any](list string, entries []T, check func(int, T) error) error {
	var all []error
	for i, entry := range entries {
		if err := check(i, entry); err != nil {
			all = append(all, fmt.Errorf("%s.%d: %w", list, i, err))
		}
	}
	return errors.Join(all...)
}

func (s *Scenario) checkSite(i int, site Site) error {
	switch {
	case !siteName.MatchString(site.Name):
		return fmt.Errorf("name %q must be lower-case letters and digits", site.Name)
	case s.site(site.Name) != i:
		return fmt.Errorf("there is another site called %q", site.Name)
	case s.Links.Shared && s.OriginRate(i) == 0:
		return errors.New("with links.shared, every site needs an origin rate")
	case site.Nodes < 1:
		return errors.New("a site needs at least one node")
	}
	return nil
}

func (s *Scenario) checkLink(_ int, link Link) error {
	if link.Between == nil && link.Path != (Path{}) {
		return errors.New("round_trip and loss are for a link between sites")
	}
	if link.Between == nil {
		return s.checkSelection(link.Selection)
	}
	if len(link.Between) != 2 || link.Between[0] == link.Between[1] || s.site(link.Between[0]) < 0 || s.site(link.Between[1]) < 0 {
		return fmt.Errorf("between = %q must name two sites", link.Between)
	}
	if link.Shape != (Shape{Rate: link.Rate}) {
		return errors.New("up, down and queue are for the links of nodes, not for one between sites")
	}
	return link.check()
}

func (s *Scenario) checkRepo(i int, repo Repo) error {
	name, branch := repo.Branch()
	switch {
	case branch != "" && (repo.Bare || s.repo(name) < 0 || s.repo(name) > i || s.Repos[s.repo(name)].Bare):
		return fmt.Errorf("%s needs an earlier repository %q, and neither can be bare", repo.Name, name)
	case strings.Count(repo.Name, "/") != 1:
		return fmt.Errorf("name %q must be ORG/NAME", repo.Name)
	case s.repo(repo.Name) != i:
		return fmt.Errorf("there is another repository called %q", repo.Name)
	case repo.Size == 0 && len(repo.Files) == 0 && repo.From == "":
		return errors.New("a repository needs a size or files")
	case repo.Skew < 0 || repo.Skew >= 1 || repo.Shards < 0 || repo.Popularity < 0:
		return errors.New("skew must be from 0 to below 1, and shards and popularity cannot be negative")
	case !slices.Contains([]string{"", "weak", "none"}, repo.ETag):
		return errors.New(`etag must be "weak" or "none", or be left out`)
	case repo.Bare && repo.shards()+len(repo.Files) != 1:
		return errors.New("a bare repository has exactly one file")
	}
	return s.checkWeights(i, repo)
}

func (s *Scenario) checkHold(_ int, hold Hold) error {
	if s.AskAtBoot {
		return errors.New("with ask_at_boot there is no time to hold anything beforehand")
	}
	return errors.Join(s.checkRepoName(hold.Repo), s.checkSelection(hold.Selection))
}

func (s *Scenario) checkAsk(_ int, ask Ask) error {
	return errors.Join(s.checkRepoName(ask.Repo), s.checkSelection(ask.Selection))
}

func (s *Scenario) checkRepoName(name string) error {
	if name != "" && s.repo(name) < 0 {
		return fmt.Errorf("there is no repository %q", name)
	}
	return nil
}

func (s *Scenario) checkSelection(sel Selection) error {
	if sel.Site != "" && s.site(sel.Site) < 0 {
		return fmt.Errorf("there is no site %q", sel.Site)
	}
	for _, group := range []string{sel.Group, sel.Except} {
		if group != "" && !slices.ContainsFunc(s.Overrides, func(link Link) bool { return link.Name == group }) {
			return fmt.Errorf("there is no group %q: give that name to a [[link]]", group)
		}
	}
	if sel.Count < 0 {
		return errors.New("count cannot be negative")
	}
	for _, name := range sel.Nodes {
		prefix, suffix, _ := strings.Cut(name, "-")
		index, err := strconv.Atoi(suffix)
		if site := s.site(prefix); err != nil || site < 0 || index < 0 || index >= s.Sites[site].Nodes || name != nodeName(prefix, index) {
			return fmt.Errorf("there is no node %q: nodes are called SITE-0, SITE-1 and so on", name)
		}
	}
	return nil
}

// site returns the index of the named site, or -1.
func (s *Scenario) site(name string) int {
	return slices.IndexFunc(s.Sites, func(site Site) bool { return site.Name == name })
}

// repo returns the index of the named repository, or -1.
func (s *Scenario) repo(name string) int {
	return slices.IndexFunc(s.Repos, func(repo Repo) bool { return repo.Name == name })
}

func nodeName(site string, index int) string { return site + "-" + strconv.Itoa(index) }

func (r Repo) shards() int {
	if r.Size == 0 {
		return 0
	}
	return max(r.Shards, 1)
}
