// Package config gathers a machine's settings from flags, KETTLE_* variables and a TOML file, in that order of
// precedence. Each setting is defined once, as a flag. The variables and the file's keys are named after the flags, and
// parsed by them.
package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/pflag"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Defaults that documentation and packaging refer to.
const (
	DefaultFile     = "/etc/kettle/kettle.toml"
	DefaultHub      = origin.DefaultHub
	DefaultEndpoint = "127.0.0.1:7480"
	// SystemData is the data folder wherever it exists.
	SystemData = "/var/lib/kettle"
)

// Settings are a machine's settings as they were written. Data and Hub are
// always set. Only a daemon needs the rest checked: see Settings.Daemon.
type Settings struct {
	Data, Site, Rack string
	Zone             string
	Labels           []string
	Listen           string
	Join, Remotes    []string
	// Discover has names that list the site's live machines.
	Discover []string
	KeyFile  string
	Hub      string
	// HubName is empty unless someone chose one.
	HubName string
	// Endpoint is empty unless someone chose one.
	Endpoint string
	// EndpointNames are host names by which callers may address the endpoint.
	EndpointNames []string
	// WritesFrom are the networks whose changes to the hub the endpoint relays.
	WritesFrom Networks
	// Origins are the servers whose URLs any user may pull.
	Origins []string
	// Namespaces are those of the fleet's own names, and Publishers the users who may publish in them.
	Namespaces, Publishers []string
	WANRate                Rate
	// HelperCache is the memory for pieces that only others want, and NoLending keeps it for this site's use.
	HelperCache Size
	NoLending   bool
	// Memory is for the verified pieces that streams read and pass on.
	Memory Size
	// Zero limits are none.
	Quota                  Size
	KeepFree               Space
	UploadRate, OriginRate Rate
	DownloadRate           Rate
	Background             bool
	// Metrics is empty unless someone chose an address.
	Metrics string
	// Spot marks a machine that may be taken away at any time.
	Spot bool
	// BootstrapExpect is the fewest nodes with which a site may start.
	BootstrapExpect int
	// AccessGrace is how long the origin's last yes to a caller lasts in an outage.
	AccessGrace time.Duration
	// Zero durations stand for the node's defaults.
	DeadAfter, RestartGrace time.Duration
	GiveUpAfter, SplitWait  Patience
	LogLevel, LogFormat     string
	Pprof                   string
}

// DefaultHelperCache holds two seconds of a 2 Gbit/s origin link, so that a single gateway can keep such a link busy.
const DefaultHelperCache = 512 << 20

// DefaultMemory keeps 96 pieces of a 5 GB shard on their way to a stream, which is enough for a row of machines to feed each other.
const DefaultMemory = 2 << 30

// minMemory holds four of the largest pieces.
const minMemory = 64 << 20

const (
	fileFlag = "config"
	dataFlag = "data"
)

// flags binds every setting to its flag.
func (s *Settings) flags() *pflag.FlagSet {
	f := pflag.NewFlagSet("settings", pflag.ContinueOnError)
	f.SortFlags = false
	f.StringVar(&s.Data, dataFlag, "", "the node's data `DIR` (default "+SystemData+" if it exists or root serves, else ~/.cache/kettle)")
	f.StringVar(&s.Site, "site", "", "`NAME` of the site: the machines that share one link to the origin")
	f.StringVar(&s.Listen, "listen", "",
		"`ADDRESS` at which other nodes reach this one: IP:PORT, INTERFACE:PORT, CIDR:PORT, HOST:PORT or just PORT")
	f.StringSliceVar(&s.Join, "join", nil, "a few nodes of the site, as `HOST:PORT,...`; may include this one")
	// Lets a new machine find a site that has lost every seed. Off because only the operator knows such a name. Set it wherever
	// seeds can be replaced at other addresses. See journal/upgrades-without-an-operator.md.
	f.StringSliceVar(&s.Discover, "discover", nil, "a name that lists the site's live machines, as `HOST:PORT`, for when every seed has gone")
	// Keeps wiped seeds from starting a second site: of 10,000 simulated schedules, 4 broke the origin bound with it and 134
	// without. Off because a lone node must start on its first day. Set it in every site that has more machines than seeds. See
	// journal/a-seed-with-an-empty-disk.md.
	f.Var((*Count)(&s.BootstrapExpect), "bootstrap-expect",
		"fewest `NODES` with which the site may start, so that a seed that has lost its disk cannot start a second one")
	f.StringVar(&s.KeyFile, "key-file", "", "`FILE` with the fleet key; further lines are old keys, still accepted")
	f.StringVar(&s.Hub, "hub", "", "`URL` of the hub (default $HF_ENDPOINT, else "+DefaultHub+")")
	// Lets machines that reach one hub by different URLs use each other's listings in an outage; there is no gain to measure. Off
	// because only the operator knows that two URLs are one hub. Set it if they are. See journal/one-name-for-a-hub.md.
	f.StringVar(&s.HubName, "hub-name", "", "machines share the hub's listings only if they give it the same `NAME` (default the host, port and path of --hub)")
	f.StringVar(&s.Endpoint, "endpoint", "", "`IP:PORT` for hub clients on this machine (default "+DefaultEndpoint+")")
	// Lets clients call the endpoint by a host name; there is no gain to measure. Off because a web page can reach the endpoint
	// under any name that it accepts. Set it for a Service or a scraper that uses a name. See
	// journal/bugs/pages-and-the-metrics-port.md.
	f.StringSliceVar(&s.EndpointNames, "endpoint-name", nil, "host `NAME` that clients may use for the endpoint, besides localhost and IP addresses; repeatable")
	// Lets other hosts, such as pods, upload through the endpoint; there is no gain to measure. Off because the endpoint has no
	// key or encryption. Set it for a network that you trust. The relay is in journal/an-endpoint-for-the-whole-machine.md.
	f.Var(&s.WritesFrom, "allow-writes-from", "relay uploads and other changes to the hub for callers in `NETWORK`, such as 10.42.0.0/16, or 127.0.0.0/8 for this machine; repeatable")
	// Lets ordinary users pull bare URLs and S3; there is no gain to measure. Off because they could read whatever the daemon can
	// reach. List the servers that every user may read. See journal/other-users.md.
	f.StringSliceVar(&s.Origins, "allow-origin", nil, "let every user pull URLs from `ORIGIN`: https://HOST, https://*.DOMAIN or *; repeatable")
	// Turns publishing on. Off because it hides the hub's names in that namespace, and costs the coordinator of 60 idle nodes 4.2%
	// of a core in place of 3.4%. Set it to share your own checkpoints by name. See journal/published-names.md.
	f.StringSliceVar(&s.Namespaces, "namespace", nil,
		"let the fleet publish as `NAMESPACE`/NAME, and never ask the hub about such names; repeatable")
	// Lets an ordinary user publish; there is no gain to measure. Off because a tag is bound for good, and every user of the fleet
	// can read it. Set it for the account of a training job. Publishing is in journal/published-names.md.
	f.StringSliceVar(&s.Publishers, "publisher", nil,
		"let `USER`, a name or a number, publish and unpublish on this machine; repeatable")
	// Lets sites supply each other when the origin cannot; that gain was not measured by itself. Off because a node cannot guess
	// the other sites' addresses. Set it in any fleet with several sites. See journal/pooling-without-agreement.md.
	f.StringArrayVar(&s.Remotes, "remote", nil, "another site, as `SITE=HOST:PORT,...`; repeatable")
	// Pools the origin links: five sites each took 0.22 of a file from the origin, in 0.22 of the time that one link needs. Off
	// because it loads the links between sites, which may be thin or paid for. Set it where they have room. See
	// journal/pooling-without-agreement.md.
	f.Var(&s.WANRate, "wan-rate", "bytes a second to and from each other site, such as 100MiB, or bits, such as 1Gbit; pools the origin links")
	// Keeps the site's origin link for its own pulls; what that gains was not measured. Off because lending uses only what those
	// leave, and cut another site's wait from 64 s to 13.9 s. Turn it on where origin bytes are paid for. See
	// journal/fetchers-that-did-not-ask.md.
	f.BoolVar(&s.NoLending, "no-lending", false, "do not fetch for other sites what this site has not asked for; give every node the same")
	s.HelperCache = DefaultHelperCache
	f.Var(&s.HelperCache, "helper-cache", "most memory for pieces that this node fetches only for others; 0 keeps it from doing so")
	f.Lookup("helper-cache").DefValue = humanize.IBytes(DefaultHelperCache)
	s.Memory = DefaultMemory
	f.Var(&s.Memory, "memory", "most memory for the pieces that streams read, and pass on to other machines; used only while there are streams")
	f.Lookup("memory").DefValue = humanize.IBytes(DefaultMemory)
	// The next two leave disk space to others; there is no gain to measure. Off because they evict files and fail pulls, and the
	// right size depends on the machine. Set one on any disk that Kettle shares, as the packages and the chart do. See
	// journal/a-file-with-no-room.md.
	f.Var(&s.Quota, "quota", "most that the store may hold, such as 2TB; the least recently used files are evicted")
	f.Var(&s.KeepFree, "keep-free", "disk space to leave free, such as 200GiB or 15%; pulls evict files to keep it, or else fail")
	// Leaves the uplink to a job; what the job gains was not measured. Off because a swarm downloads only as fast as it uploads.
	// Set it where a job needs the network. See journal/rate-limits.md.
	f.Var(&s.UploadRate, "upload-rate", "most bytes a second that this node sends to peers")
	// At 500 MB/s, a job that writes to the disk kept 0.69 to 0.79 of its speed, and 0.26 to 0.29 without. Off because that pull
	// took 4.4 s in place of 1.2 s. Set it where a job shares the disk. See journal/a-late-machine-at-full-speed.md.
	f.Var(&s.DownloadRate, "download-rate", "most bytes a second that this node takes from peers and the origin")
	// Leaves part of the origin link to others; what they gain was not measured. Off because that link sets the time of every new
	// release. Set it where the link is shared. See journal/rate-limits.md.
	f.Var(&s.OriginRate, "origin-rate", "most bytes a second that the whole site takes from the origin, or bits, such as 2Gbit; give every node the same")
	// Yields the processor to jobs, but no gain was shown: a busy job kept 0.82 to 1.02 of its speed with it, and 0.98 to 1.00
	// without. Off because the pull then took 3.7 to 5.1 s in place of 1.9 to 2.9 s. Turn it on where jobs must come first, as the
	// chart does. See journal/a-late-machine-at-full-speed.md.
	f.BoolVar(&s.Background, "background", false, "run at a low CPU and disk priority")
	// Lets another host scrape the node without reaching the endpoint; there is no gain to measure. Off because it opens a port
	// without a key. Set it for Prometheus or a kubelet. See journal/bugs/pages-and-the-metrics-port.md.
	f.StringVar(&s.Metrics, "metrics", "", "`IP:PORT` at which to serve /metrics, /healthz and /readyz besides the endpoint, and nothing else")
	f.StringVar(&s.Rack, "rack", "", "`NAME` of the rack, which each piece enters once (default the zone and the subnet)")
	f.StringVar(&s.Zone, "zone", "", "`NAME` of the cloud's zone, for the default of --rack")
	f.StringSliceVar(&s.Labels, "label", nil, "`KEY=VALUE` by which prefetch can select this machine; repeatable")
	// Any number of marked machines can vanish, and the site goes on at once. Off because a node cannot know how long its machine
	// will last. Set it on spot instances, and in pools that scale down. See journal/who-may-use-the-origin.md.
	f.BoolVar(&s.Spot, "spot", false, "this machine may be taken away at any time, so the site does not count on it")
	f.DurationVar(&s.DeadAfter, "dead-after", 0, "silence after which a node counts as dead (default 1m)")
	f.Var(&s.GiveUpAfter, "give-up-after",
		`how long a third of a site waits for the rest, and a pull for a holder that supplies nothing, or "forever" (default 10m)`)
	// A finite wait lets a minority use the origin: in a simulated split of 15 minutes it finished in 127 s with a wait of a
	// minute, and in 667 s with one of ten. Off because it breaks the origin bound: 1.75 copies there, and one for each machine
	// behind a wrong firewall. Set it only where that is cheaper than waiting. See journal/waiting-in-a-split.md and
	// journal/bugs/only-a-majority-decides.md.
	f.Var(&s.SplitWait, "split-wait", `how long the minority of a split site keeps off the origin, or "forever", which is the default`)
	f.DurationVar(&s.RestartGrace, "restart-grace", 0, "how long a node that went away is given to come back (default 10s)")
	s.AccessGrace = source.DefaultAccessGrace
	f.Var((*grace)(&s.AccessGrace), "access-grace",
		"how long a caller keeps a private release while the hub is down, from the hub's last yes; 0 for not at all")
	f.StringVar(&s.LogLevel, "log-level", "info", "`LEVEL` of the log: debug, info, warn or error")
	f.StringVar(&s.LogFormat, "log-format", "text", "`FORMAT` of the log: text or json")
	// Shows where the daemon's time and memory go; there is no gain to measure. Off because anybody who reaches the port can read
	// that. Set it to a loopback address while you profile. It has no journal entry.
	f.StringVar(&s.Pprof, "pprof", "", "`IP:PORT` on which to serve Go's profiles")
	f.Lookup("pprof").Hidden = true
	return f
}

// AddDaemonFlags adds a flag for every setting. Load reads their values.
func AddDaemonFlags(f *pflag.FlagSet) {
	f.SortFlags = false
	f.AddFlagSet(new(Settings).flags())
	addFileFlag(f)
}

// AddClientFlags adds the flags by which a command finds its node.
func AddClientFlags(f *pflag.FlagSet) {
	f.AddFlag(new(Settings).flags().Lookup(dataFlag))
	addFileFlag(f)
}

func addFileFlag(f *pflag.FlagSet) {
	f.String(fileFlag, "", "TOML `FILE` of settings (default "+DefaultFile+", if it exists)")
}

// Load merges the parsed flags with the environment and the file. It refuses any mistake in them.
func Load(given *pflag.FlagSet) (Settings, error) { return mergeStrictly(given, defaultData) }

// LoadDaemon is Load for `kettle serve`. Root's daemon serves the whole machine, so by default its data folder is the
// one in which every user's commands look.
func LoadDaemon(given *pflag.FlagSet) (Settings, error) {
	if os.Geteuid() != 0 {
		return Load(given)
	}
	return mergeStrictly(given, func(*pflag.FlagSet) (string, error) { return SystemData, nil })
}

// LoadForClient is like Load, but warns of mistakes and leaves them out. Every user's commands read the daemon's
// file, and a slip of the operator's must not stop them.
func LoadForClient(given *pflag.FlagSet, warn func(mistakes error)) (Settings, error) {
	return merge(given, defaultData, warn)
}

func mergeStrictly(given *pflag.FlagSet, defaultData func(*pflag.FlagSet) (string, error)) (Settings, error) {
	var refusal error
	s, err := merge(given, defaultData, func(mistakes error) { refusal = errcode.New(errcode.Invalid, "%w", mistakes) })
	return s, cmp.Or(refusal, err)
}

func merge(given *pflag.FlagSet, defaultData func(*pflag.FlagSet) (string, error), warn func(mistakes error)) (Settings, error) {
	path, text, err := readFile(given)
	if err != nil {
		return Settings{}, errcode.New(errcode.Invalid, "cannot read the settings: %w", err)
	}
	var s Settings
	flags := s.flags()
	inFile, err := fromFile(flags, path, text)
	values := slices.Concat(fromFlags(flags, given), fromEnvironment(flags), inFile) // The first for a setting wins.
	if mistakes := errors.Join(err, apply(flags, values)); mistakes != nil {
		warn(mistakes)
	}
	s.Hub = cmp.Or(s.Hub, s.hubFromEnvironment(), DefaultHub)
	s.Data, s.KeyFile = hf.ExpandHome(s.Data), hf.ExpandHome(s.KeyFile) // No shell has seen a file, or expands --data=~/kettle.
	if s.Data == "" {
		if s.Data, err = defaultData(given); err != nil {
			return Settings{}, errcode.New(errcode.Invalid, "no data folder: %w; give one with --data", err)
		}
	}
	s.Data, err = vfs.WithoutDots(s.Data)
	return s, err
}

// hubFromEnvironment returns HF_ENDPOINT, unless that is this node's own endpoint, as it is where the variable has been
// set for a whole machine.
func (s *Settings) hubFromEnvironment() string {
	hub := os.Getenv("HF_ENDPOINT")
	if endpoint, err := netip.ParseAddrPort(cmp.Or(s.Endpoint, DefaultEndpoint)); err == nil && isAt(hub, endpoint) {
		return ""
	}
	return hub
}

func defaultData(given *pflag.FlagSet) (string, error) {
	if _, err := os.Stat(SystemData); !errors.Is(err, fs.ErrNotExist) {
		return SystemData, nil
	}
	usual, err := homeData()
	if err == nil && isUsable(usual) {
		return usual, nil
	}
	// A container's home is often missing or read-only, and a volume is given for the hub's cache.
	if beside, found := besideHubCache(given); found {
		return beside, nil
	}
	return usual, err
}

func homeData() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, "kettle"), err
}

// SpareData returns a data folder for a pull that finds the one in the user's home too small, or cannot lock it. There is one
// if the user has put the hub's cache elsewhere.
func (s Settings) SpareData(given *pflag.FlagSet) (_ string, found bool) {
	usual, _ := homeData()
	beside, found := besideHubCache(given, filepath.Dir(usual))
	_, inSite := s.InSite()
	return beside, found && s.Data == usual && !inSite
}

// besideHubCache returns a data folder in the hub's cache that is under none of the shunned folders.
func besideHubCache(given *pflag.FlagSet, shunned ...string) (_ string, found bool) {
	hubCache, _ := hf.CacheDir()
	places := []string{hf.Home(), hubCache}
	if dir, _ := given.GetString("cache-dir"); dir != "" {
		dir, _ = vfs.Abs(hf.ExpandHome(dir))
		places = append(places, dir)
	}
	for _, dir := range places {
		beside := filepath.Join(dir, fmt.Sprint(".kettle-", os.Geteuid()))
		under := func(folder string) bool { return strings.HasPrefix(beside, folder+"/") }
		if filepath.IsAbs(dir) && isUsable(beside) && !isOthers(beside) && !slices.ContainsFunc(shunned, under) {
			return beside, true
		}
	}
	return "", false
}

// isUsable reports whether a folder can be written to, or made.
func isUsable(dir string) bool {
	err := unix.Access(dir, unix.W_OK)
	return err == nil || errors.Is(err, fs.ErrNotExist) && isUsable(filepath.Dir(dir))
}

// isOthers reports whether another user has made a folder, and so could listen there for this one's token.
func isOthers(dir string) bool {
	info, err := os.Lstat(dir)
	return err == nil && !vfs.Ours(info)
}
