package lease

import (
	"fmt"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Until some node has sealed a file, a piece from another site is only as good as that site's hub. A mirror that serves
// wrong bytes spoils every file that it has a share in, and each costs this site an audit. So a site is shunned while a
// file that it had a share in is doubted, and for longer once the sealed file has shown that its pieces were wrong.

const (
	// A site is shunned for shunPerPiece for each wrong piece of a file, so that one flipped bit costs it little.
	shunPerPiece = time.Hour
	maxShun      = 24 * time.Hour
)

// provenance is where a wanted file's imported pieces came from.
type provenance struct {
	// imported are the pieces that other sites were asked for.
	imported bitset.BitSet
	// unproven has, for each site, those of them that it had from its own hub and had not checked against the digest.
	unproven map[string]*bitset.BitSet
	// doubted is set once the file has had the wrong digest. Later imports are repairs, and are not to blame.
	doubted bool
}

// note takes the pieces of a lease from another site.
func (pr *provenance) note(site string, theirs *federation.Availability, pieces *bitset.BitSet) {
	pr.imported.InPlaceUnion(pieces)
	if pr.doubted || theirs.Sealed() {
		return
	}
	if pr.unproven == nil {
		pr.unproven = map[string]*bitset.BitSet{}
	}
	own := pieces.Difference(theirs.Imports)
	if earlier := pr.unproven[site]; earlier != nil {
		own.InPlaceUnion(earlier)
	}
	pr.unproven[site] = own
}

// Mended takes the pieces that a member had to replace before it could seal a file, and shuns the sites that sent them.
func (t *Table) Mended(now time.Time, key source.Key, replaced wire.Bits) {
	wrong := replaced.Unpack(key.Layout().Pieces())
	for site, pieces := range t.watch(key).provenance.unproven {
		t.Shun(now, wire.Distrust{Site: site, For: time.Duration(pieces.IntersectionCardinality(wrong)) * shunPerPiece})
	}
}

// Shun distrusts some sites, for at least so long.
func (t *Table) Shun(now time.Time, shuns ...wire.Distrust) {
	for _, s := range shuns {
		if !slices.ContainsFunc(t.cfg.Sites, func(site *federation.Site) bool { return site.Name == s.Site }) {
			continue
		}
		if link, until := t.importLink(s.Site), now.Add(min(s.For, maxShun)); until.After(link.shunned) {
			link.shunned = until
		}
	}
}

// Shunned returns the distrusted sites, for the next coordinator. The times are in whole minutes, so that they seldom change.
func (t *Table) Shunned(now time.Time) (shuns []wire.Distrust) {
	for _, site := range t.cfg.Sites {
		if link := t.imports[site.Name]; link != nil && now.Before(link.shunned) {
			shuns = append(shuns, wire.Distrust{Site: site.Name, For: link.shunned.Sub(now).Truncate(time.Minute)})
		}
	}
	return shuns
}

// suspects returns the sites that have sent wrong pieces, or may have.
func (p *plan) suspects() map[string]bool {
	sites := map[string]bool{}
	for site, link := range p.imports {
		sites[site] = p.now.Before(link.shunned)
	}
	for _, n := range p.needs {
		pr := &n.watch.provenance
		pr.doubted = pr.doubted || n.doubted()
		for site, pieces := range pr.unproven {
			sites[site] = sites[site] || (pr.doubted && len(n.tally.Sealed) == 0 && pieces.Any())
		}
	}
	return sites
}

// shuns reports whether a site gets no part in bringing a file. A suspect still supplies a file that it has sealed, and
// pieces that this site's origin cannot be asked for.
func (p *plan) shuns(site *federation.Site, n *need) bool {
	return p.suspect[site.Name] && !site.Availability(n.Key).Sealed() && !p.originFails(n) && n.returnable.None()
}

// Warnings names the sites that are known to have sent wrong pieces.
func (t *Table) Warnings(now time.Time) (warnings []string) {
	for site, link := range t.imports {
		if now.Before(link.shunned) {
			warnings = append(warnings, fmt.Sprintf("remote site %q sent wrong pieces, so for a while only its verified "+
				"files are used; check its --hub, and any mirror or proxy in front of that", site))
		}
	}
	slices.Sort(warnings)
	return warnings
}
