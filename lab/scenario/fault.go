package scenario

import (
	"errors"
	"fmt"
	"slices"
	"time"
)

// Fault is one entry of the fault schedule.
type Fault struct {
	// Do is what happens. OneOf instead draws it afresh each time.
	Do    Action   `toml:"do"`
	OneOf []Action `toml:"one_of"`
	// The fault strikes once the clock has reached At and the pulls have reached
	// Progress, a fraction. Before strikes it ahead of the first pull instead.
	At       time.Duration `toml:"at"`
	Progress float64       `toml:"progress"`
	Before   bool          `toml:"before"`
	// For is how long it lasts. Zero is for good, except that a restart and what
	// is done to a stopped node's disk then take no time.
	For time.Duration `toml:"for"`
	// GiveUp is how long after a fault that is for good an operator runs `kettle give-up` in the victims' site.
	GiveUp time.Duration `toml:"give_up"`
	// Every repeats it at about that interval, while pulls last or until Until.
	Every time.Duration `toml:"every"`
	Until time.Duration `toml:"until"`

	// Role picks the victims among the selected nodes. A fault of the hub goes
	// by Site alone.
	Role Role `toml:"role"`
	Selection

	// Shape is what a throttle does to the link. A slow upload and a slow origin take only its Rate.
	Shape
	// Times limits a fault of the hub to that many responses.
	Times int `toml:"times"`
	// Repo is the repository that changes. The default is the first.
	Repo string `toml:"repo"`
}

// Role names nodes by what they are doing when a fault strikes. Without a count,
// fetchers, takers and random mean one node, and the others mean all that qualify.
type Role string

// The roles.
const (
	Fetchers    Role = "fetchers"    // those busiest with the origin
	Takers      Role = "takers"      // those to which the hub and the holders are sending most
	Coordinator Role = "coordinator" // of each selected site
	Successor   Role = "successor"   // of each selected site
	Joins       Role = "joins"       // those named in --join
	Holders     Role = "holders"     // those that held a repository beforehand
	Random      Role = "random"      // any that no other fault is acting on
	All         Role = "all"
)

var roles = []Role{Fetchers, Takers, Coordinator, Successor, Joins, Holders, Random, All}

// Action is what a fault does.
type Action string

// Actions on a node's processes.
const (
	Kill    Action = "kill"    // the daemon and its pulls die; after For, if set, they start again
	Restart Action = "restart" // the daemon dies and starts again, while its pulls live on
	Reboot  Action = "reboot"  // like kill, but they always start again
	Stop    Action = "stop"    // like kill, but the daemon gets SIGTERM
	Pause   Action = "pause"   // every process freezes
	Cancel  Action = "cancel"  // the user interrupts the node's pulls
)

// Actions on links.
const (
	Throttle   Action = "throttle"    // the node's link changes as Shape says
	SlowUpload Action = "slow-upload" // what it sends slows to Rate
	Cut        Action = "cut"         // nothing reaches or leaves it
	CutIn      Action = "cut-in"      // nothing reaches it
	CutOut     Action = "cut-out"     // nothing leaves it
	Split      Action = "split"       // the victims reach each other and the hub, but not the rest
	CutSite    Action = "cut-site"    // Site and the other sites cannot reach each other
	CutOrigin  Action = "cut-origin"  // the site and the hub cannot reach each other
)

// Actions on disks. Wipe, OldDisk, Rot and DamageRecords kill the daemon first,
// and start it again afterwards.
const (
	Wipe          Action = "wipe"           // the data folder is emptied
	OldDisk       Action = "old-disk"       // it goes back to what it was For earlier
	Rot           Action = "rot"            // bits flip in stored data
	DamageRecords Action = "damage-records" // the small files beside the data are garbled
	FillDisk      Action = "fill-disk"      // no space is left
	FreezeDisk    Action = "freeze-disk"    // every write blocks
	Edit          Action = "edit"           // the user overwrites part of a delivered file
)

// Actions on the hub.
const (
	HubThrottle    Action = "hub-429"
	HubError       Action = "hub-5xx"
	HubStall       Action = "hub-stall"
	HubCutBody     Action = "hub-cut-body"
	HubIgnoreRange Action = "hub-ignore-range"
	HubErrorPage   Action = "hub-error-page"
	HubExpireLinks Action = "hub-expire-links"
	HubFlipBit     Action = "hub-flip-bit"
	HubRemoveFile  Action = "hub-remove-file"
	HubOutage      Action = "hub-outage"
	HubSlow        Action = "hub-slow"   // the origin link slows to Rate
	HubChange      Action = "hub-change" // the branch or bare URL moves to new content
)

var (
	processActions = []Action{Kill, Restart, Reboot, Stop, Pause, Cancel}
	linkActions    = []Action{Throttle, SlowUpload, Cut, CutIn, CutOut, Split, CutSite, CutOrigin}
	diskActions    = []Action{Wipe, OldDisk, Rot, DamageRecords, FillDisk, FreezeDisk, Edit}
	hubActions     = []Action{
		HubThrottle, HubError, HubStall, HubCutBody, HubIgnoreRange, HubErrorPage,
		HubExpireLinks, HubFlipBit, HubRemoveFile, HubOutage, HubSlow, HubChange,
	}

	// Actions lists every action.
	Actions = slices.Concat(processActions, linkActions, diskActions, hubActions)
)

// OnLinks reports whether the action needs links that the lab controls.
func (a Action) OnLinks() bool { return slices.Contains(linkActions, a) }

// OnSites reports whether the action strikes whole sites rather than nodes.
func (a Action) OnSites() bool {
	return a == CutSite || a == CutOrigin || slices.Contains(hubActions, a)
}

// Choices lists what the fault may do.
func (f Fault) Choices() []Action {
	if f.Do != "" {
		return []Action{f.Do}
	}
	return f.OneOf
}

// Uses reports whether any fault may take an action for which is returns true.
func (s *Scenario) Uses(is func(Action) bool) bool {
	return slices.ContainsFunc(s.Faults, func(f Fault) bool { return slices.ContainsFunc(f.Choices(), is) })
}

func (s *Scenario) checkFault(_ int, f Fault) error {
	switch {
	case (f.Do == "") == (len(f.OneOf) == 0):
		return errors.New("give either do or one_of")
	case f.Progress < 0 || f.Progress > 1:
		return errors.New("progress is a fraction, from 0 to 1")
	case f.Before && (f.At > 0 || f.Progress > 0 || f.Every > 0):
		return errors.New("before cannot be combined with at, progress or every")
	case slices.Contains(f.Choices(), FreezeDisk) && s.Uses(func(a Action) bool { return a == FillDisk }):
		return errors.New("freeze-disk and fill-disk need different kinds of disk, so a scenario cannot have both")
	case f.Role != "" && !slices.Contains(roles, f.Role):
		return fmt.Errorf("there is no role %q: choose from %v", f.Role, roles)
	}
	for _, action := range f.Choices() {
		if err := f.checkAction(action); err != nil {
			return err
		}
	}
	return errors.Join(s.checkSelection(f.Selection), s.checkRepoName(f.Repo))
}

func (f Fault) checkAction(a Action) error {
	switch {
	case !slices.Contains(Actions, a):
		return fmt.Errorf("there is no action %q: choose from %v", a, Actions)
	case !a.OnSites() && f.Role == "" && len(f.Nodes) == 0:
		return fmt.Errorf("%s needs a role or nodes", a)
	case a == Throttle && f.Shape == Shape{}:
		return fmt.Errorf("%s needs a rate, up, down or queue", a)
	case (a == SlowUpload || a == HubSlow) && f.Rate == 0:
		return fmt.Errorf("%s needs a rate", a)
	case a == CutSite && f.Site == "":
		return fmt.Errorf("%s needs a site", a)
	case f.GiveUp > 0 && (f.For > 0 || a != Kill && a != Cut):
		return errors.New("give_up is for a kill or a cut that is for good")
	case a == OldDisk && f.For == 0:
		return fmt.Errorf("%s needs for: the age of the disk", a)
	}
	return nil
}
