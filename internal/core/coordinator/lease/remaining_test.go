package lease_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// shares returns the parts of the origin link that some releases get, until the first of them is a quarter fetched.
func (s *site) shares(keys ...source.Key) (shares []float64) {
	total := 0
	for s.sent[keys[0]] < keys[0].Layout().Pieces()/4 {
		s.pass(tick)
	}
	for _, key := range keys {
		total += s.sent[key]
	}
	for _, key := range keys {
		shares = append(shares, float64(s.sent[key])/float64(total))
	}
	return shares
}

func TestTheReleaseWithTheLeastLeftGoesFirstAndTheOthersShareATenth(t *testing.T) {
	s := newSite(8)
	least, more, most := wiretest.Key(1, 900), wiretest.Key(2, 1000), wiretest.Key(3, 1024)
	for _, key := range []source.Key{most, least, more} {
		s.want(key, s.members...)
	}
	if got := s.shares(least, more, most); got[0] < 0.8 || got[1] < 0.01 || got[2] < 0.01 {
		t.Errorf("the releases got %.2f of the link", got)
	}
}

func TestAskingFileByFileEarnsNoPriority(t *testing.T) {
	s := newSite(8)
	whole, shard := wiretest.Key(1, 1000), wiretest.Key(2, 500)
	s.want(whole, s.members...)
	s.want(shard, s.members[0])
	want := s.members[0].wants[shard]
	want.Later = uint64(10 * shard.Size)
	s.members[0].wants[shard] = want
	s.hold(s.members[0], shard, 0, 0)
	if got := s.shares(whole, shard); got[0] < 0.8 {
		t.Errorf("beside one shard of a larger release, a release got %.2f of the link", got[0])
	}
}
