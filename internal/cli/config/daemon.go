package config

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/convert"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// These catch a forgotten unit. A quota of 500 would evict the whole cache.
const (
	minNodeRate = 256 << 10
	minLimit    = 1000
)

// maxRack keeps a rack's name well within what peers accept.
const maxRack = 255

// maxContacts is how many of the machines that --discover lists a node asks for its site.
const maxContacts = 16

// Addresses are the daemon's addresses, checked and resolved.
type Addresses struct {
	Listen, Endpoint netip.AddrPort
	Join             []netip.AddrPort
	// Contacts are a few of the machines that --discover lists.
	Contacts []netip.AddrPort
	Remotes  map[string][]netip.AddrPort
	// Unresolved lists the host names that were left out. A retired seed must
	// not keep a fleet from starting.
	Unresolved []error
	// roster is the site's members as the data folder remembers them. They stand in for seeds that cannot be found.
	roster []netip.AddrPort
}

// Resolver looks up host names. *net.Resolver is one.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// Daemon checks every setting that a daemon needs to start, and resolves its addresses.
func (s Settings) Daemon(ctx context.Context, dns Resolver) (Addresses, error) {
	if len(s.roster()) > 0 {
		// Waiting for a silent name server once for each name could outlast a service manager's patience.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, 3*lookupTimeout)
		defer cancel()
	}
	return s.DaemonAt(ctx, dns, netip.Addr{})
}

func (s Settings) roster() []netip.AddrPort {
	return append(state.ReadRoster(s.Data, s.Site).Listed(), convert.UnconvertedMembers(s.Data, s.Site)...)
}

// DaemonAt is Daemon for one that listens on an IP address already, and keeps it if --listen still allows that.
func (s Settings) DaemonAt(ctx context.Context, dns Resolver, current netip.Addr) (Addresses, error) {
	a, err := s.Resolve(ctx, dns, current)
	if err = errors.Join(err, s.checkServices()); err != nil {
		return Addresses{}, errcode.New(errcode.Invalid, "%w", err)
	}
	return a, nil
}

// Resolve is DaemonAt for settings that are in force. It does not fail because, say, a publisher's account has gone since.
func (s Settings) Resolve(ctx context.Context, dns Resolver, current netip.Addr) (Addresses, error) {
	a := Addresses{roster: s.roster()}
	err := errors.Join(s.checkPlain(), s.CheckHub(), a.bind(ctx, dns, s, current))
	if err == nil {
		err = errors.Join(a.join(ctx, dns, s.Join, s.Discover), a.remotes(ctx, dns, s.Site, s.Remotes))
	}
	if err != nil {
		return Addresses{}, errcode.New(errcode.Invalid, "%w", err)
	}
	return a, nil
}

// CheckHub checks the one setting that an embedded node needs too.
func (s Settings) CheckHub() error {
	u, err := url.Parse(s.Hub)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" {
		return errcode.New(errcode.Invalid, "the hub %q (from --hub or HF_ENDPOINT) is not an http:// or https:// URL", s.Hub)
	}
	return nil
}

func (s Settings) checkPlain() error {
	errs := []error{checkSite("--site", s.Site), wire.Labels(s.Labels).Check()}
	if s.Site == "" {
		errs[0] = errors.New("--site is required; give one name, such as paris, to the machines that share a link to the origin")
	}
	if ok, _ := regexp.MatchString(`^[!-~]{0,255}$`, s.HubName); !ok {
		errs = append(errs, fmt.Errorf("--hub-name needs up to 255 ASCII characters and no spaces, such as models.example, not %q", s.HubName))
	}
	if s.KeyFile == "" {
		errs = append(errs, errors.New("--key-file is required; make a key with `kettle keygen > FILE` and give it to every node"))
	}
	for _, namespace := range s.Namespaces {
		if err := source.CheckNamespace(namespace); err != nil {
			errs = append(errs, fmt.Errorf("--namespace: %w", err))
		}
	}
	if len(s.Zone) > maxRack {
		errs = append(errs, fmt.Errorf("--zone needs a name of up to %d bytes", maxRack))
	}
	if len(s.Rack) > maxRack {
		errs = append(errs, fmt.Errorf("--rack needs a name of up to %d bytes", maxRack))
	}
	if s.UploadRate > 0 && s.UploadRate < minNodeRate {
		errs = append(errs, errors.New("--upload-rate is in bytes a second, and must be 256KiB or more"))
	}
	if s.DownloadRate > 0 && s.DownloadRate < minNodeRate {
		errs = append(errs, errors.New("--download-rate is in bytes a second, and must be 256KiB or more"))
	}
	errs = append(errs,
		checkUnit("--quota", int64(s.Quota), "500GiB"),
		checkUnit("--keep-free", int64(s.KeepFree.Size), "200GiB or 15%"),
		checkUnit("--helper-cache", int64(s.HelperCache), "512MiB"),
		checkUnit("--wan-rate", int64(s.WANRate), "100MiB or 1Gbit"),
		checkUnit("--origin-rate", int64(s.OriginRate), "250MB or 2Gbit"),
	)
	if s.Memory < minMemory {
		errs = append(errs, errors.New("--memory must be at least 64MiB; give a size such as 8GiB"))
	}
	if s.BootstrapExpect < 0 {
		errs = append(errs, errors.New("--bootstrap-expect cannot be negative"))
	}
	if s.AccessGrace < 0 {
		errs = append(errs, errors.New("--access-grace cannot be negative"))
	}
	if s.DeadAfter < 0 || s.RestartGrace < 0 {
		errs = append(errs, errors.New("--dead-after and --restart-grace cannot be negative"))
	}
	return errors.Join(errs...)
}

// checkUnit lets 1 pass, which is how to say "as little as possible" where 0 means no limit.
func checkUnit(flag string, n int64, example string) error {
	if n > 1 && n < minLimit {
		return fmt.Errorf("%s is only %d bytes; give it a unit, as in %s", flag, n, example)
	}
	return nil
}

func checkSite(flag, name string) error {
	if ok, _ := regexp.MatchString(`^[A-Za-z0-9._-]{1,63}$`, name); !ok {
		return fmt.Errorf("%s needs a site name of up to 63 letters, digits, dots, dashes and underscores, not %q", flag, name)
	}
	return nil
}

func (a *Addresses) bind(ctx context.Context, dns Resolver, s Settings, current netip.Addr) error {
	spec, err := parseListen(s.Listen)
	if err != nil {
		return err
	}
	spec.roster = a.roster
	if a.Listen, err = spec.choose(ctx, dns, s.routes(), current); err != nil {
		return err
	}
	if a.Endpoint, err = netip.ParseAddrPort(cmp.Or(s.Endpoint, DefaultEndpoint)); err != nil {
		return fmt.Errorf("--endpoint needs an IP:PORT, such as %s, not %q", DefaultEndpoint, s.Endpoint)
	}
	if s.Endpoint != "" && a.Endpoint == a.Listen {
		return errors.New("--endpoint and --listen need different ports")
	}
	if isAt(s.Hub, a.Endpoint) {
		return fmt.Errorf("the hub %s is this node's own endpoint; give --hub the address of the real hub", s.Hub)
	}
	return nil
}

// isAt reports whether a URL plainly names a listener on this machine.
func isAt(address string, listener netip.AddrPort) bool {
	u, err := url.Parse(address)
	if err != nil || u.Port() != strconv.Itoa(int(listener.Port())) {
		return false
	}
	ip, _ := netip.ParseAddr(strings.Replace(u.Hostname(), "localhost", "127.0.0.1", 1))
	return ip == listener.Addr() || ip.IsLoopback() && listener.Addr().IsUnspecified()
}

// routes returns the machines to which a --listen of only a port must lead.
func (s Settings) routes() []string { return slices.Concat(s.Join, s.Discover) }

func (a *Addresses) join(ctx context.Context, dns Resolver, seeds, discover []string) (err error) {
	if a.Join, err = a.resolve(ctx, dns, seeds); err != nil {
		return fmt.Errorf("--join: %w", err)
	}
	unresolvedSeeds := slices.Clone(a.Unresolved)
	listed, err := a.resolve(ctx, dns, discover)
	if err != nil {
		return fmt.Errorf("--discover: %w", err)
	}
	a.Contacts = chooseContacts(a.Listen, listed)
	// A node with no roster that knows of no other would take itself for the whole site. Contacts keep it from that only if it
	// is no seed.
	isSeed := slices.Contains(a.Join, a.Listen)
	switch other := func(seed netip.AddrPort) bool { return seed != a.Listen }; {
	case len(a.roster) > 0 || slices.ContainsFunc(a.Join, other) || !isSeed && len(a.Contacts) > 0:
	case len(unresolvedSeeds) > 0:
		return fmt.Errorf("--join names no other node that can be found: %w", errors.Join(a.Unresolved...))
	case !isSeed && len(discover) > 0:
		return errors.Join(append(a.Unresolved, errors.New("--discover lists no other node; a new site needs seeds in --join"))...)
	}
	return nil
}

// chooseContacts ranks machines by a hash of both addresses. So newcomers spread over the site, and each keeps its own while
// those are listed.
func chooseContacts(self netip.AddrPort, listed []netip.AddrPort) []netip.AddrPort {
	listed = slices.DeleteFunc(listed, func(addr netip.AddrPort) bool { return addr == self })
	ranks := map[netip.AddrPort][]byte{}
	for _, addr := range listed {
		sum := sha256.Sum256(fmt.Append(nil, self, addr))
		ranks[addr] = sum[:]
	}
	slices.SortFunc(listed, func(a, b netip.AddrPort) int { return bytes.Compare(ranks[a], ranks[b]) })
	return listed[:min(len(listed), maxContacts)]
}

func (a *Addresses) remotes(ctx context.Context, dns Resolver, own string, remotes []string) error {
	a.Remotes = map[string][]netip.AddrPort{}
	for _, remote := range remotes {
		site, seeds, ok := strings.Cut(remote, "=")
		if !ok {
			return fmt.Errorf("--remote needs SITE=HOST:PORT[,...], not %q", remote)
		}
		if err := checkSite("--remote", site); err != nil {
			return err
		}
		if site == own { // so that a whole fleet can share one list of sites
			continue
		}
		found, err := a.resolve(ctx, dns, strings.Split(seeds, ","))
		if err != nil {
			return fmt.Errorf("--remote %s: %w", site, err)
		}
		a.Remotes[site] = append(a.Remotes[site], found...) // A site stays listed while none of its names resolves.
	}
	return nil
}

// remoteSites returns the names of the other sites, in order.
func (s Settings) remoteSites() (sites []string) {
	for _, remote := range s.Remotes {
		if site, _, _ := strings.Cut(remote, "="); site != s.Site {
			sites = append(sites, site)
		}
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// resolve returns every address of every seed. Host names yield addresses of
// the listener's family only: the others would be second names for one node.
func (a *Addresses) resolve(ctx context.Context, dns Resolver, seeds []string) (found []netip.AddrPort, _ error) {
	network := "ip" // while the listener is being chosen
	if a.Listen.Addr().Is4() {
		network = "ip4"
	} else if a.Listen.IsValid() {
		network = "ip6"
	}
	for _, seed := range seeds {
		host, digits, _ := net.SplitHostPort(strings.TrimSpace(seed))
		port, err := strconv.ParseUint(digits, 10, 16)
		if err != nil || port == 0 || host == "" {
			return nil, fmt.Errorf("%q is not HOST:PORT", seed)
		}
		ip, err := netip.ParseAddr(host)
		if err == nil && !wire.ValidAddr(netip.AddrPortFrom(ip, uint16(port))) {
			return nil, fmt.Errorf("%q names no possible network interface after its %%", seed)
		}
		ips := []netip.Addr{ip}
		if err != nil {
			if ips, err = dns.LookupNetIP(ctx, network, host); err != nil {
				a.Unresolved = append(a.Unresolved, err)
			}
			slices.SortFunc(ips, func(x, y netip.Addr) int { return x.Unmap().Compare(y.Unmap()) })
		}
		for _, ip := range ips {
			if ip.Unmap() == ownNameAddress() && host != ip.String() && a.Listen.IsValid() && elsewhere(a.Listen) {
				ip = a.Listen.Addr() // Otherwise a seed would not know that it is one.
			}
			if addr := netip.AddrPortFrom(ip.Unmap(), uint16(port)); !slices.Contains(found, addr) {
				found = append(found, addr)
			}
		}
	}
	return found, nil
}
