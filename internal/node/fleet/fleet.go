// Package fleet lets one machine list the others, ask how they are, and manage their stores.
//
// An Issuer gets each site's list of machines from its coordinator, chooses among them, and sends the chosen a command
// through the coordinators. A Responder on each machine carries it out once. Nobody but the issuer keeps track, so a
// command survives a change of coordinator.
package fleet

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Selection chooses the machines that meet all of its parts. The zero value chooses every machine.
type Selection struct {
	Sites    []string      `json:"sites,omitempty"`
	Selector wire.Selector `json:"selector,omitempty"`
	Hosts    wire.Hosts    `json:"hosts,omitempty"`
}

// Any reports whether any part of the selection is set.
func (s Selection) Any() bool { return len(s.Sites)+len(s.Selector)+len(s.Hosts) > 0 }

// Check reports the first part that is misspelt.
func (s Selection) Check() error {
	if err := s.Selector.Check(); err != nil {
		return err
	}
	return s.Hosts.Check()
}

func (s Selection) covers(site string) bool {
	return len(s.Sites) == 0 || slices.Contains(s.Sites, site)
}

// match reports whether a machine is chosen. Neither labels nor a pattern of names can rule out one that has not said what its own are.
func (s Selection) match(m wire.MachineInfo) bool {
	if m.Displaced { // Its address now means another machine.
		m.Addr = wire.Addr{}
	}
	named := len(s.Hosts) == 0 || s.Hosts.Match(m.Addr, m.Name)
	if undescribed(m) && !m.Labelled {
		return named || !m.Gone && slices.ContainsFunc(s.Hosts, isPatternOfNames)
	}
	return named && s.Selector.Match(m.Labels)
}

func isPatternOfNames(host string) bool {
	return strings.ContainsAny(host, "*?[") && !patternOfAddresses.MatchString(host)
}

var patternOfAddresses = regexp.MustCompile(`^\d+\.|:`)

func undescribed(m wire.MachineInfo) bool { return m.Name == "" && m.Build == "" }

// Request is what to ask of which machines.
type Request struct {
	Selection Selection `json:"selection"`
	// Manage is an action on each machine's store. Without one, the machines describe themselves.
	Manage *inventory.Request `json:"manage,omitempty"`
	// Patience is how long to wait for a site's list, and then for the next answer from a machine.
	Patience time.Duration `json:"patience"`
	// Remotes are the sites that the asking node knows of. Its coordinator may not know them all.
	Remotes []string `json:"-"`
	// By is the user and the machine that ask, for the other machines' logs.
	By string `json:"-"`
}

// Report is the outcome of a Request.
type Report struct {
	// Machines are in order of site and address.
	Machines []Machine `json:"machines"`
	// Gone are the machines that an action would have selected, had they not left their sites.
	Gone []Machine `json:"gone,omitempty"`
	// Unlisted says, for each site whose machines may be missing, why that is.
	Unlisted map[string]string `json:"unlisted_sites,omitempty"`
}

// State says whether a machine answered.
type State string

// The states.
const (
	Up State = "up"
	// Silent machines are in their site's roster, and did not answer.
	Silent State = "silent"
	// Gone machines have left their site, or been given up for dead: within the last day, or so that they count as away.
	Gone State = "gone"
)

// Machine is one machine's part of a Report.
type Machine struct {
	Site   string      `json:"site"`
	Name   string      `json:"name"`
	Addr   wire.Addr   `json:"addr"`
	Labels wire.Labels `json:"labels"`
	Build  string      `json:"build"`
	// Protocol is zero if it is not known.
	Protocol    int   `json:"protocol,omitzero"`
	Coordinator bool  `json:"coordinator"`
	State       State `json:"state"`
	// Holdup says why other machines are waiting for this one, if they are.
	Holdup string `json:"holdup,omitempty"`
	Answer
}

// Answer is what a machine says.
type Answer struct {
	// Problem is why the machine is not ready, or why the action failed there.
	Problem *errcode.Error `json:"problem,omitempty"`

	// Usage and Settings describe the machine. Settings are those that all machines of a site should share.
	Usage    *inventory.Usage  `json:"usage,omitempty"`
	Settings map[string]string `json:"settings,omitempty"`

	// Store is the outcome of an action. Missing are the names that mean nothing on this machine, and Omitted counts the
	// releases that were too many to send.
	Store   *inventory.Report `json:"store,omitempty"`
	Missing []string          `json:"missing,omitempty"`
	Omitted int               `json:"omitted,omitempty"`
	// Unsure is set if an identifier among Missing may be that of a release of which the machine has pulled only part.
	Unsure bool `json:"unsure,omitempty"`
}

// command is the body of a wire.Command, as JSON.
type command struct {
	Manage *inventory.Request `json:"manage,omitempty"`
	By     string             `json:"by,omitempty"`
	// Stamps are the latest that the recipients have sent.
	Stamps []stamp `json:"stamps,omitempty"`
}

// reply is the body of a wire.CommandResult, as JSON. It is an answer, or else has a stamp.
type reply struct {
	Answer
	Stamp *stamp `json:"stamp,omitempty"`
	// Running says that the command has been taken, so the stamp need not come back at once.
	Running bool `json:"running,omitempty"`
	// Acting is set once the action has begun. A pin then hashes the release, which can take many minutes.
	Acting bool `json:"acting,omitempty"`
}
