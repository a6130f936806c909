// Package trial is the randomised test of real daemons. A trial is a small fleet and a list of steps: calls by users,
// changes at the hub, and faults. [Draw] makes one from a seed, [Run] carries it out through the command line and the
// endpoint and judges what came back, and [Shrink] cuts a failing one down to the steps that matter.
package trial

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/BurntSushi/toml"

	"github.com/kettle-swarm/kettle/lab/hub"
)

const mib = 1 << 20

// Trial is a fleet and what happens to it. Sizes are in MiB, and rates in MiB a second.
type Trial struct {
	Seed uint64 `toml:"seed"`
	// Silence is the daemons' --dead-after and --split-wait.
	Silence    time.Duration `toml:"silence"`
	OriginRate int64         `toml:"origin_rate"`
	WANRate    int64         `toml:"wan_rate,omitzero"`
	// Expect gives each daemon the size of its site as --bootstrap-expect.
	Expect bool `toml:"expect,omitempty"`
	// Absent lists machines that are unplugged from the start, so that their sites have never heard from them.
	Absent []int `toml:"absent,omitempty"`
	// Latency delays each response of the hub, and LinkLife is how long its signed links work.
	Latency  time.Duration `toml:"latency,omitzero"`
	LinkLife time.Duration `toml:"link_life,omitzero"`
	// Identifiers has the hub give each repository an _id.
	Identifiers bool `toml:"identifiers,omitempty"`
	// Confined leaves out --allow-origin, so that only root may pull the bare URL.
	Confined bool `toml:"confined,omitempty"`
	// Flags are given to every daemon.
	Flags []string `toml:"flags,omitempty"`
	// Shapes has the shape of the releases of each repository, and of the checkpoints that users add and publish.
	Shapes   map[string]Shape `toml:"shapes"`
	Machines []Machine        `toml:"machine"`
	Steps    []Step           `toml:"step"`
}

// Machine is one daemon and its disk. A limit of zero means none.
type Machine struct {
	Site     int      `toml:"site"`
	Seed     bool     `toml:"seed,omitempty"`
	Upload   int64    `toml:"upload,omitzero"`
	Download int64    `toml:"download,omitzero"`
	Quota    int64    `toml:"quota,omitzero"`
	Disk     int64    `toml:"disk,omitzero"`
	Flags    []string `toml:"flags,omitempty"`
}

// Step is one thing that happens. It starts After the one before it started, so steps overlap until the next "calm".
// Any list of steps is a valid trial, which is what lets [Shrink] drop any of them.
type Step struct {
	After time.Duration `toml:"after,omitzero"`
	// Do is a key of [verbs], or else a fault as a scenario names it.
	Do string `toml:"do"`
	// On lists the machines. Each makes the call, or suffers the fault, at the same moment.
	On []int `toml:"on,omitempty"`
	// For is how long a fault, a job or a calm lasts.
	For time.Duration `toml:"for,omitzero"`

	User  int    `toml:"user,omitzero"`
	Token string `toml:"token,omitempty"`
	// Target is a repository, [bareURL], [published] with or without a tag, or [checkpoint].
	Target string `toml:"target,omitempty"`
	// By is "commit", "id" or "url" for a call that does not go by the target's name. Version then says how
	// many commits back, or else which checkpoint is meant.
	By      string `toml:"by,omitempty"`
	Version int    `toml:"version,omitzero"`
	// A call wants the paths that start with Only, and not with Except.
	Only   string `toml:"only,omitempty"`
	Except string `toml:"except,omitempty"`
	// A pull delivers into the user's Hugging Face Cache, Again into its last folder for the target, or into a new one.
	Cache bool     `toml:"cache,omitempty"`
	Again bool     `toml:"again,omitempty"`
	Flags []string `toml:"flags,omitempty"`
	// Quit is how the caller gives up after Patience: "interrupt", "kill", or "freeze" until the next calm has ended.
	Quit     string        `toml:"quit,omitempty"`
	Patience time.Duration `toml:"patience,omitzero"`

	// Access and Readers are what an "access" step sets.
	Access  hub.Access `toml:"access,omitempty"`
	Readers []string   `toml:"readers,omitempty"`
}

// The users. Root is the operator, and alice may publish.
const (
	root  = 0
	alice = 1001
	bob   = 1002
	// stranger makes no calls, so Kettle has never let it read anything private.
	stranger = 1003
)

// tokens are those that callers bring. The first is none.
var tokens = []string{"", "hf_red", "hf_blue"}

// The targets that are not repositories of the hub.
const (
	bareURL    = "url"
	published  = "team/policy"
	checkpoint = "checkpoint"
)

// checkpoints is how many different checkpoints users have.
const checkpoints = 4

var repos = []string{"org/one", "org/two", "datasets/org/three"}

// Shape is how many files a release has, and the size of its first shard in bytes.
type Shape struct {
	Files int   `toml:"files"`
	Size  int64 `toml:"size"`
}

// The files that calls ask for by name.
const (
	shard  = "model-0.safetensors"
	config = "config.json"
)

// common is the file that every repository has.
const common, commonSize = "extra/base.bin", 2 * mib

// files returns a version of a target. Versions differ in their first two files, and share most of the others.
func (s Shape) files(target string, version int) []hub.File {
	label := func(name string, version int) string { return fmt.Sprint(target, name, version) }
	files := []hub.File{
		{Path: shard, Size: s.Size, Content: label(shard, version)},
		{Path: config, Size: 700, Content: label(config, version), Plain: true},
		{Path: "model-1.safetensors", Size: s.Size / 2, Content: label("slow to change", version/2)},
		{Path: "extra/empty", Plain: true},
		{Path: common, Size: commonSize, Content: "in every repository"},
		{Path: "extra/twin.json", Size: 700, Content: label(config, version), Plain: true},
		{Path: fmt.Sprintf("notes of version %d.md", version), Size: 90, Content: label("notes", version), Plain: true},
	}
	for i := len(files); i < s.Files; i++ {
		path := fmt.Sprintf("extra/%d/%d.bin", i%7, i)
		content := label(path, version*(i%2))
		files = append(files, hub.File{Path: path, Size: int64(i), Content: content, Plain: i%3 == 0})
	}
	return files[:s.Files]
}

// Load reads a trial that [Trial.Save] wrote.
func Load(path string) (t Trial, err error) {
	meta, err := toml.DecodeFile(path, &t)
	if err == nil && len(meta.Undecoded()) > 0 {
		err = fmt.Errorf("%s: a trial has no setting %v", path, meta.Undecoded()[0])
	}
	return t, err
}

// Save writes the trial as TOML.
func (t Trial) Save(path string) error {
	var text strings.Builder
	encoder := toml.NewEncoder(&text)
	encoder.Indent = ""
	if err := encoder.Encode(t); err != nil {
		return err
	}
	return os.WriteFile(path, []byte(text.String()), 0o644)
}
