package storage

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// records is what the store knows of every file without I/O. A node keeps tens of thousands, so each is kept small,
// and no question about one file looks at the others.
type records struct {
	byKey map[source.Key]packedRecord
	// aliases are the sealed keys that do not state their content's SHA-256, by the key that would.
	aliases map[source.Key][]source.Key
	// sizes has the size of each sealed content, by the start of its SHA-256.
	sizes map[uint64]int64
	// files and bytes are totals, in which twins count once. Bytes leaves out the files whose data is a row, since the packs count those.
	files  int
	bytes  int64
	placed func(source.Key) bool
	// unindexed is set if the index is out of date.
	unindexed bool
}

// packedRecord is a Record without the parts that can be worked out.
type packedRecord struct {
	sum, root manifest.Hash // zero unless it is sealed
	used      int64         // in nanoseconds since 1970, or zero
	closed    mark
	proven    bool
	placed    bool
}

func (p packedRecord) header() header {
	h := header{sum: p.sum, root: p.root, closed: p.closed}
	if p.used != 0 {
		h.used = time.Unix(0, p.used)
	}
	return h
}

func (p packedRecord) unpack(key source.Key) Record {
	r := p.header().record(key)
	r.Proven = p.proven
	return r
}

func newRecords() records {
	return records{
		byKey: map[source.Key]packedRecord{}, aliases: map[source.Key][]source.Key{}, sizes: map[uint64]int64{},
		placed: func(source.Key) bool { return false },
	}
}

func (rs *records) has(key source.Key) bool {
	_, stored := rs.byKey[key]
	return stored
}

func (rs *records) put(r Record) {
	rs.remove(r.Key)
	rs.unindexed = rs.unindexed || indexed(r.Key)
	packed := packedRecord{proven: r.Proven, closed: r.closed, placed: rs.placed(r.Key)}
	if r.Sealed {
		packed.sum = r.SHA256
		packed.root = r.Root
	}
	if !r.Used.IsZero() {
		packed.used = r.Used.UnixNano()
	}
	if r.Sealed && r.Key.Kind == source.Pack { // Its files count in its place, and it is nobody's twin.
		rs.byKey[r.Key] = packed
		return
	}
	content := contentKey(packed.sum, r.Key.Size)
	rs.count(content, packed, 1)
	rs.byKey[r.Key] = packed
	if !packed.sum.IsZero() && r.Key != content {
		rs.aliases[content] = append(rs.aliases[content], r.Key)
	}
}

func (rs *records) remove(key source.Key) {
	packed, stored := rs.byKey[key]
	if !stored {
		return
	}
	delete(rs.byKey, key)
	rs.unindexed = rs.unindexed || indexed(key)
	if !packed.sum.IsZero() && key.Kind == source.Pack {
		return
	}
	content := contentKey(packed.sum, key.Size)
	others := slices.DeleteFunc(rs.aliases[content], func(other source.Key) bool { return other == key })
	if len(others) > 0 {
		rs.aliases[content] = others
	} else {
		delete(rs.aliases, content)
	}
	rs.count(content, packed, -1)
}

// count adds a record to the totals, or takes it out. The record is not in byKey meanwhile.
func (rs *records) count(content source.Key, p packedRecord, sign int) {
	twins := rs.twins(content)
	if len(twins) == 0 {
		rs.files += sign
		if delete(rs.sizes, prefixOf(p.sum)); sign > 0 && !p.sum.IsZero() {
			rs.sizes[prefixOf(p.sum)] = content.Size
		}
	}
	if !p.placed && !slices.ContainsFunc(twins, func(twin source.Key) bool { return !rs.byKey[twin].placed }) {
		rs.bytes += int64(sign) * content.Size
	}
}

// twins returns the keys that were sealed with the content that a SHA-256 key names.
func (rs *records) twins(content source.Key) []source.Key {
	if content.Digest.IsZero() {
		return nil
	}
	keys := slices.Clone(rs.aliases[content])
	if rs.byKey[content].sum == content.Digest {
		keys = append(keys, content)
	}
	return keys
}

func prefixOf(sum manifest.Hash) uint64 { return binary.BigEndian.Uint64(sum[:]) }

func contentKey(sum manifest.Hash, size int64) source.Key {
	return source.Key{Kind: source.SHA256, Digest: sum, Size: size}
}
