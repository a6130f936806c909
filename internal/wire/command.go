package wire

import (
	"path"
	"slices"
	"strings"
	"unicode"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// This file is how an operator on one machine lists the others, and has them act on their stores.

// Bounds on the messages about machines and commands.
const (
	// MaxCommand and MaxResult bound the bodies, in bytes.
	MaxCommand = 32 << 10
	MaxResult  = 1 << 20
	// MaxRecipients is how many machines one Command may go to.
	MaxRecipients = 64
	// MaxHoldups is how many machines a site names as holding others up.
	MaxHoldups = 8
	// MaxHosts is how many hosts an operator can name at once.
	MaxHosts = 1024
)

// MachineQuery asks a coordinator for its MachineList. Asked by one of its own members, it passes the query on to the
// other sites, and their lists back.
type MachineQuery struct {
	ID uint64 `cbor:"1,keyasint"`
}

// MachineList is the machines of one site.
type MachineList struct {
	// ID is the query's.
	ID          uint64 `cbor:"1,keyasint,omitzero"`
	Site        string `cbor:"2,keyasint"`
	Coordinator Addr   `cbor:"3,keyasint,omitzero"`
	// Others and Unsure are as in JobStatus.
	Others   []string      `cbor:"4,keyasint,omitempty"`
	Unsure   string        `cbor:"5,keyasint,omitzero"`
	Machines []MachineInfo `cbor:"6,keyasint,omitempty"`
	Holdups  []Holdup      `cbor:"7,keyasint,omitempty"`
}

// MachineInfo is what a coordinator knows of a machine without asking it.
type MachineInfo struct {
	Addr Addr `cbor:"1,keyasint"`
	// Name is empty if the machine has not described itself.
	Name   string `cbor:"2,keyasint,omitzero"`
	Labels Labels `cbor:"3,keyasint,omitempty"`
	// Build is its release of Kettle.
	Build string `cbor:"4,keyasint,omitzero"`
	// Silent is set if the machine cannot be reached, and Gone if it has also left the roster, or is drained.
	Silent bool `cbor:"5,keyasint,omitzero"`
	Gone   bool `cbor:"6,keyasint,omitzero"`
	// Lasting is [MachineRecord.Lasting], for a machine that has gone and has not been given up.
	Lasting bool `cbor:"7,keyasint,omitzero"`
	// Labelled is set if its labels are known.
	Labelled bool `cbor:"8,keyasint,omitzero"`
	// Displaced is set on a machine that has gone, if another machine has had its address since.
	Displaced bool `cbor:"9,keyasint,omitzero"`
	// MayBeWiped is set on a displaced machine that may have been reinstalled. It is listed only because it had files of its own.
	MayBeWiped bool `cbor:"10,keyasint,omitzero"`
}

// Command goes from a member, through the coordinators, to some machines of one site. Coordinators do not read its
// body, and do not repeat it. The issuer does, and a machine that has seen the ID sends the same result again.
type Command struct {
	ID   uint64 `cbor:"1,keyasint"`
	Site string `cbor:"2,keyasint"`
	To   []Addr `cbor:"3,keyasint,omitempty"`
	Body []byte `cbor:"4,keyasint"`
}

// CommandResult goes back the way that its Command came. The machine's coordinator fills in Site and From.
type CommandResult struct {
	ID   uint64 `cbor:"1,keyasint"`
	Site string `cbor:"2,keyasint,omitzero"`
	From Addr   `cbor:"3,keyasint,omitzero"`
	Body []byte `cbor:"4,keyasint"`
}

// Holdups tells a site's members which machines are holding others up. It is repeated for as long as any is.
type Holdups struct {
	Machines []Holdup `cbor:"1,keyasint,omitempty"`
}

// Holdup is a machine that others wait for. It names no file, so anyone may see it.
type Holdup struct {
	Addr Addr   `cbor:"1,keyasint" json:"addr"`
	Name string `cbor:"2,keyasint,omitzero" json:"name,omitempty"`
	// Why is a clause about the machine, such as "it is silent, and no other machine has pieces that it holds".
	Why string `cbor:"3,keyasint" json:"why"`
	// Waiting is how many machines wait for it, for the file that most do.
	Waiting int `cbor:"4,keyasint" json:"waiting"`
}

// Hosts names machines. Each entry is a host name, its first component, an IP address or an IP:PORT, and may have the
// wildcards *, ? and [0-9].
type Hosts []string

// Check reports the first entry that is misspelt.
func (h Hosts) Check() error {
	if len(h) > MaxHosts {
		return errcode.New(errcode.Invalid,
			"up to %d hosts can be named, not %d; use a wildcard or a label", MaxHosts, len(h))
	}
	for _, pattern := range h {
		if _, err := path.Match(pattern, ""); err != nil || pattern == "" || !short(pattern) {
			return errcode.New(errcode.Invalid,
				"a host is a name, an address or a pattern such as gpu-1*, not %q", pattern)
		}
	}
	return nil
}

// Match reports whether any entry names a machine.
func (h Hosts) Match(addr Addr, name string) bool {
	name = strings.ToLower(name)
	first, _, _ := strings.Cut(name, ".")
	spellings := []string{name, first, addr.Addr().String(), addr.String()}
	return slices.ContainsFunc(h, func(pattern string) bool {
		pattern = strings.ToLower(pattern)
		// The brackets of an IPv6 address are not a wildcard.
		if !strings.ContainsAny(pattern, "*?[") || pattern == addr.String() {
			return slices.Contains(spellings, pattern)
		}
		spellings := spellings
		switch {
		case strings.Contains(pattern, ":"):
		case strings.ContainsFunc(pattern, unicode.IsLetter): // It is for names, though "[^a]*" would match any address.
			spellings = spellings[:2]
		default: // Every machine may have the same port.
			spellings = spellings[:3]
		}
		return slices.ContainsFunc(spellings, func(spelling string) bool {
			matches, _ := path.Match(pattern, spelling)
			return matches && spelling != ""
		})
	})
}

// Canonical returns patterns that are equal for all spellings of these.
func (h Hosts) Canonical() (plain Hosts) {
	for _, pattern := range h {
		plain = append(plain, strings.ToLower(pattern))
	}
	return slices.Compact(slices.Sorted(slices.Values(plain)))
}

// Selects reports whether the order is for a machine of a site that it covers.
func (o Order) Selects(m MachineInfo) bool {
	return (len(o.Hosts) == 0 || o.Hosts.Match(m.Addr, m.Name)) && o.Selector.Match(m.Labels)
}

// validCommand is the part of valid for the messages of this file.
func validCommand(m Message) bool {
	switch m := m.(type) {
	case *MachineList:
		return short(m.Site) && short(m.Unsure) && upTo(maxSites, m.Others, short) &&
			upTo(maxMachines, m.Machines, MachineInfo.valid) && upTo(MaxHoldups, m.Holdups, Holdup.valid)
	case *Command:
		return short(m.Site) && upTo(MaxRecipients, m.To, validAddr) && len(m.Body) <= MaxCommand
	case *CommandResult:
		return short(m.Site) && len(m.Body) <= MaxResult
	case *Holdups:
		return upTo(MaxHoldups, m.Machines, Holdup.valid)
	default:
		return true
	}
}

func (m MachineInfo) valid() bool {
	return m.Addr.IsValid() && short(m.Name) && short(m.Build) && m.Labels.Check() == nil
}

func (h Holdup) valid() bool {
	return h.Addr.IsValid() && short(h.Name) && short(h.Why) && h.Waiting >= 0
}
