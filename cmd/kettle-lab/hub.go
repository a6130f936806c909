package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/kettle-swarm/kettle/lab/hub"
)

type hubOptions struct {
	folders              map[string]string
	sites, repos, bare   map[string]string
	shards, quota        int
	rate, connectionRate string
	latency, linkLife    time.Duration
	token, admin         string
	seed                 uint64
}

func newHubCommand() *cobra.Command {
	var o hubOptions
	cmd := &cobra.Command{
		Use:   "hub",
		Short: "Run the stand-in hub by itself",
		Long: fmt.Sprintf(`Hub serves repositories of generated content as Hugging Face would, until it is
interrupted. Each site has an address of its own, with its own cap and counters.
Its CDN takes a free port on the same IP. The hub's own clients need
HF_HUB_DISABLE_XET=1.

At the --admin address:
  GET /counters    each site's bytes and requests
  GET /files       every content, with its SHA-256
  GET /log         every response
  POST /faults     start a fault: kind, and any of site, path, repo, for, count,
                   offset and rate
  DELETE /faults   lift them all

The kinds of fault: %v`, hub.FaultKinds()),
		Example: `  kettle-lab hub --repo acme/model=140GB --shards 30 --rate 250MB
  kettle-lab hub --site east=:8001,west=:8002 --admin 127.0.0.1:8000
  curl -d kind=stall -d site=east -d for=10s 127.0.0.1:8000/faults`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error { return runHub(cmd.Context(), o, cmd.OutOrStdout()) },
	}
	f := cmd.Flags()
	f.SortFlags = false
	f.StringToStringVar(&o.sites, "site", map[string]string{"main": "127.0.0.1:8080"}, "serve a site at an address, as `NAME=IP:PORT`; repeatable")
	f.StringToStringVar(&o.repos, "repo", map[string]string{"acme/model": "512MiB"}, "serve a repository, as `ORG/NAME=SIZE`; repeatable")
	f.IntVar(&o.shards, "shards", 4, "divide each repository into `N` files, beside its config.json")
	f.StringToStringVar(&o.folders, "folder", nil, "serve a folder's files as a repository, as `ORG/NAME=DIR`; repeatable")
	f.StringToStringVar(&o.bare, "bare", nil, "serve a file by a plain URL, as `PATH=SIZE`; repeatable")
	f.StringVar(&o.rate, "rate", "0", "cap each site at `BYTES` a second; 0 is uncapped")
	f.StringVar(&o.connectionRate, "connection-rate", "0", "cap each response at `BYTES` a second")
	f.DurationVar(&o.latency, "latency", 0, "delay each response")
	f.IntVar(&o.quota, "quota", 0, "allow each site `N` API requests and N resolves in five minutes")
	f.DurationVar(&o.linkLife, "link-life", time.Hour, "how long a signed link works")
	f.StringVar(&o.token, "token", "", "make the repositories private to this `TOKEN`")
	f.Uint64Var(&o.seed, "seed", 1, "seed of the content")
	f.StringVar(&o.admin, "admin", "", "serve counters and faults, to anyone who asks, at `IP:PORT`")
	return cmd
}

func runHub(ctx context.Context, o hubOptions, stdout io.Writer) error {
	cfg, err := o.config()
	if err != nil {
		return err
	}
	h, err := hub.Start(cfg)
	if err != nil {
		return err
	}
	defer h.Close()

	var text strings.Builder
	for _, f := range h.Files() {
		fmt.Fprintf(&text, "%s  %8s  %s\n", f.SHA256, humanize.IBytes(uint64(f.Size)), f.Name)
	}
	for _, site := range cfg.Sites {
		fmt.Fprintf(&text, "serving %s at %s\n", site.Name, h.URL(site.Name))
		for _, f := range cfg.Bare {
			fmt.Fprintf(&text, "  and %s\n", h.BareURL(site.Name, f.Path))
		}
	}
	if _, err := io.WriteString(stdout, text.String()); err != nil {
		return err
	}
	if err := administer(ctx, h, o.admin); err != nil {
		return err
	}

	text.Reset()
	for _, site := range cfg.Sites {
		fmt.Fprintf(&text, "sent %s bytes to %s\n", humanize.Comma(h.Sent(site.Name)), site.Name)
	}
	_, err = io.WriteString(stdout, text.String())
	return err
}

// administer serves the admin address, if there is one, until the context ends.
func administer(ctx context.Context, h *hub.Hub, address string) error {
	if address == "" {
		<-ctx.Done()
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("--admin: %w", err)
	}
	server := &http.Server{Handler: h.Admin(), ReadHeaderTimeout: time.Minute}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func (o hubOptions) config() (hub.Config, error) {
	var problems []error
	size := func(text string) int64 {
		n, err := humanize.ParseBytes(text)
		if err != nil {
			problems = append(problems, fmt.Errorf("%q is not a size: write it like 512MiB", text))
		}
		return int64(n)
	}
	if o.shards < 1 {
		return hub.Config{}, errors.New("--shards must be at least 1")
	}
	cfg := hub.Config{Seed: o.seed, LinkLifetime: o.linkLife}
	site := hub.Site{Rate: size(o.rate), ConnectionRate: size(o.connectionRate), Latency: o.latency, Quota: hub.Quota{API: o.quota, Resolve: o.quota}}
	for _, name := range slices.Sorted(maps.Keys(o.folders)) {
		repo, err := hub.ReadRepo(name, os.DirFS(o.folders[name]))
		cfg.Repos, problems = append(cfg.Repos, repo), append(problems, err)
	}
	for _, name := range slices.Sorted(maps.Keys(o.sites)) {
		site.Name, site.Listen = name, o.sites[name]
		cfg.Sites = append(cfg.Sites, site)
	}
	for _, name := range slices.Sorted(maps.Keys(o.repos)) {
		repo := hub.Repo{Name: name, Files: checkpoint(size(o.repos[name]), int64(o.shards))}
		if o.token != "" {
			repo.Access, repo.Tokens = hub.Private, []string{o.token}
		}
		cfg.Repos = append(cfg.Repos, repo)
	}
	for _, path := range slices.Sorted(maps.Keys(o.bare)) {
		cfg.Bare = append(cfg.Bare, hub.BareFile{Path: path, Size: size(o.bare[path])})
	}
	return cfg, errors.Join(problems...)
}

// checkpoint returns a small plain file, and even shards of the given total size.
func checkpoint(size, shards int64) []hub.File {
	files := []hub.File{{Path: "config.json", Size: 700, Plain: true}}
	for i := range shards {
		path := fmt.Sprintf("model-%05d-of-%05d.safetensors", i+1, shards)
		files = append(files, hub.File{Path: path, Size: size*(i+1)/shards - size*i/shards})
	}
	return files
}
