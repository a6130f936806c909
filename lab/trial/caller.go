package trial

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/machine"
)

// digests is a script that prints the SHA-256 of every file in the folder $0, or of the file $0.
const digests = `if [ -d "$0" ]; then cd "$0"; else cd "${0%/*}"; fi && find -L . -type f -exec sha256sum {} +`

// folderRecord starts the path of the file in which a pull lists its files, if they are too many for an attribute.
const folderRecord = ".cache/huggingface/.kettle-pull-"

// A caller is one user who makes one call on one machine.
type caller struct {
	*call
	fleet   *fleet
	machine *machine.Machine
	ctx     context.Context
	// extra is added to each request to the endpoint, and header is that of its last answer.
	extra, header http.Header
	// freeze tells the fleet not to wait for this caller any more, and returns when the next calm ends.
	freeze func()
}

// A folder holds files that a user was given, or has added or published.
type folder struct {
	path string
	// first is the call that made it, and by the last that used it.
	first, by *call
	// busy is set while a call uses the folder, and for good if it is the daemon's.
	busy bool
}

// start makes a step's call on each of its machines that is on.
func (f *fleet) start(ctx context.Context, s Step, v verb) {
	for _, i := range s.On {
		if f.off[i] != nil {
			continue
		}
		c := &caller{call: &call{Step: s, on: i}, fleet: f, machine: f.lab.Machines[i], ctx: ctx}
		f.busy.Add(1)
		done, thaw := sync.OnceFunc(f.busy.Done), f.thaw
		c.freeze = func() { done(); <-thaw }
		f.frozen.Go(func() {
			defer done()
			c.make(v)
		})
	}
}

func (c *caller) make(v verb) {
	f := c.fleet
	f.mu.Lock()
	c.from = f.lab.Now()
	possible := f.aim(c.call)
	f.mu.Unlock()
	if !possible {
		return
	}
	// A slow call's stacks are of most use while it is still waiting.
	defer time.AfterFunc(grace, func() { f.saveStacks(c.ctx, c.on, fmt.Sprintf("%.1fs", c.from.Seconds())) }).Stop()
	v.call(c)
	f.mu.Lock()
	defer f.mu.Unlock()
	c.read = f.lab.Now()
	c.to = cmp.Or(c.to, c.read)
	f.add(c.call)
}

// exec runs a program as the user. It returns the exit code, the output, and the end of the messages.
func (c *caller) exec(quits bool, args ...string) (code int, stdout, stderr string) {
	var out, said bytes.Buffer
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Stdout, cmd.Stderr = &out, &said
	cmd.Env = []string{
		"PATH=/usr/bin:/bin", "HOME=" + c.home(), "TMPDIR=" + c.home(), "HF_TOKEN=" + c.Token, "GOMAXPROCS=2",
		"KETTLE_CONFIG=" + os.DevNull, "KETTLE_DATA=" + c.machine.Node.Data, "KETTLE_SITE=" + c.machine.Node.Site,
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(c.User), Gid: uint32(c.User)}}
	p, err := c.machine.Start(cmd)
	if err != nil {
		return killed, "", err.Error()
	}
	ctx, cancel := context.WithTimeout(c.ctx, c.timeout+2*grace)
	defer cancel()
	defer context.AfterFunc(ctx, p.Kill)()
	if quits {
		select {
		case <-p.Done():
		case <-time.After(c.Patience):
			c.quit = true
			_, _ = c.machine.Status(ctx) // The checker holds the daemon to what it says that it has.
			p.Signal(map[string]syscall.Signal{
				"interrupt": syscall.SIGINT, "kill": syscall.SIGKILL, "freeze": syscall.SIGSTOP,
			}[c.Quit])
			if c.Quit == "freeze" {
				c.freeze()
				p.Signal(syscall.SIGCONT)
			}
		}
	}
	code, _ = p.Wait()
	return code, strings.TrimSpace(out.String()), strings.TrimSpace(said.String())
}

// kettle runs the command that the call is about, and returns its output and whether it succeeded.
func (c *caller) kettle(args ...string) (stdout string, ok bool) {
	c.code, stdout, c.said = c.exec(c.Quit != "", append([]string{c.fleet.kettle}, args...)...)
	c.to = c.fleet.lab.Now()
	c.remembered = strings.Contains(c.said, "from an earlier listing")
	c.unsure = strings.Contains(c.said+stdout, "did not answer, and")
	return stdout, c.code == 0
}

// home returns the user's folder on the machine's disk. On a full disk it may be missing.
func (c *caller) home() string {
	home := c.machine.Disk.Folder(fmt.Sprint("home-", c.User))
	_ = errors.Join(os.Mkdir(home, 0o755), os.Chown(home, c.User, c.User))
	return home
}

// request returns the arguments that name the files of the call.
func (c *caller) request() []string {
	target := c.Target
	switch {
	case c.Target == bareURL:
		target = c.fleet.lab.Hub.BareURL(c.machine.Node.Site, shard)
	case c.By == "id":
		target = c.id
	case c.By == "commit":
		target += "@" + c.asked.Commit
	case c.By == "url":
		target = c.machine.Node.Hub + "/" + c.Target + "/tree/" + c.asked.Commit
	}
	args := []string{target, fmt.Sprint("--timeout=", c.timeout)}
	if c.Only != "" {
		args = append(args, "--include="+c.Only+"*")
	}
	if c.Except != "" {
		args = append(args, "--exclude="+c.Except+"*")
	}
	return args
}

// take reserves the idle folders of the user's on this machine that match, until release is called.
func (c *caller) take(most int, match func(earlier *call) bool) (taken []*folder, release func()) {
	f := c.fleet
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, d := range slices.Backward(f.folders) {
		if len(taken) < most && !d.busy && d.by.on == c.on && d.by.User == c.User && match(d.first) {
			d.busy, d.by = true, c.call
			taken = append(taken, d)
		}
	}
	if len(taken) == 0 && most == 1 {
		taken = []*folder{{path: filepath.Join(c.home(), fmt.Sprint(len(f.folders))), first: c.call, by: c.call}}
		taken[0].busy = true
		f.folders = append(f.folders, taken[0])
		c.fresh = true
	}
	return taken, func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		for _, d := range taken {
			d.busy = false
		}
	}
}

func (c *caller) pull() {
	if c.Cache { // Other pulls share it, so this one removes nothing.
		c.Flags = nil
		if snapshot := c.pullTo(); c.ok() {
			c.got = c.hash(snapshot)
			c.snoop(snapshot)
			ref, _ := os.ReadFile(filepath.Join(snapshot, "..", "..", "refs", hub.DefaultBranch))
			c.ref = string(ref)
		}
		return
	}
	into, release := c.take(1, func(earlier *call) bool { return c.Again && earlier.Target == c.Target })
	defer release()
	if !c.fresh {
		c.before = c.hash(into[0].path)
	}
	c.pullTo("--to", into[0].path)
	c.got = c.hash(into[0].path)
	if c.ok() {
		_, shared, _ := c.exec(false, "find", into[0].path, "!", "-type", "d",
			"(", "-links", "+1", "-o", "!", "-uid", fmt.Sprint(c.User), "-o", "!", "-perm", "-200", ")", "-printf", `%P\n`)
		c.shared = strings.Split(shared, "\n")
		c.snoop(into[0].path)
	}
	if c.ok() && c.fresh && c.Version%2 == 1 && len(c.got) > 1 {
		_, c.hashed, _ = c.exec(false, c.fleet.kettle, "hash", into[0].path)
	}
}

// snoop has a stranger try to read the shard in a folder.
func (c *caller) snoop(folder string) {
	other := caller{call: &call{Step: Step{User: stranger}}, fleet: c.fleet, machine: c.machine, ctx: c.ctx}
	code, _, _ := other.exec(false, "head", "-c1", filepath.Join(folder, shard))
	c.exposed = code == 0
}

// pullTo runs a pull, and returns the path that it reports.
func (c *caller) pullTo(where ...string) (path string) {
	out, _ := c.kettle(slices.Concat([]string{"pull", "--json"}, where, c.request(), c.Flags)...)
	return c.follow(out)
}

// follow reads a command's JSON events, and returns the path that they report.
func (c *caller) follow(out string) (path string) {
	for line := range strings.Lines(out) {
		var event struct {
			Event, Path, Commit, ID, Message, Waiting string
			Remembered                                bool
		}
		_ = json.Unmarshal([]byte(line), &event) // A pull that is killed may leave half a line.
		switch event.Event {
		case "done":
			path, c.commit, c.gotID, c.remembered = event.Path, event.Commit, event.ID, event.Remembered
		case "end":
			c.commit = event.Commit
		case "progress":
			c.waited = cmp.Or(event.Waiting, c.waited)
		case "error":
			c.said += event.Message
		}
	}
	return path
}

// path reads the held folder some time later, so that whatever happens meanwhile can spoil it. Some holds are brief.
func (c *caller) path() {
	hold := time.Hour
	if c.brief() {
		hold = c.For + grace/2
	}
	held, ok := c.kettle(append([]string{"path", fmt.Sprint("--hold=", hold)}, c.request()...)...)
	if !ok || !sleep(c.ctx, c.For) {
		return
	}
	c.got, c.fresh = c.hash(held), true
	c.snoop(held)
	if c.User != root {
		_, writable, _ := c.exec(false, "find", held, "-writable")
		c.writable = writable != ""
	}
	if c.brief() {
		return
	}
	c.fleet.mu.Lock()
	defer c.fleet.mu.Unlock()
	c.fleet.folders = append(c.fleet.folders, &folder{path: held, by: c.call, busy: true})
}

// run starts a job that reads its folder, and ends with a status of its own. Some jobs read a file by the branch
// instead, through their endpoint or their cache.
func (c *caller) run() {
	const status = 42
	job := fmt.Sprintf(`sleep %.3f; sh -c "$0" "$KETTLE_PATH" || exit; `, c.For.Seconds())
	switch {
	case c.By == "id" || !slices.Contains(repos, c.Target) || !c.wants(shard):
	case c.Version%4 == 2:
		job += fmt.Sprintf(`cd "$HF_HUB_CACHE"/*--%s && sha256sum <"snapshots/$(cat refs/main)/%s" | sed s,-,./%[2]s, |
			grep . || exit; `, filepath.Base(c.Target), shard)
	case c.Version%2 == 1:
		job += fmt.Sprintf(`curl -fsSL ${HF_TOKEN:+--oauth2-bearer $HF_TOKEN} "$HF_ENDPOINT/%s/resolve/main/%s" |
			sha256sum | sed s,-,./%[2]s,; `, c.Target, shard)
	}
	job += fmt.Sprint("exit ", status)
	out, _ := c.kettle(slices.Concat([]string{"run"}, c.request(), []string{"--", "sh", "-c", job, digests})...)
	switch c.code {
	case status:
		c.code, c.got, c.fresh = 0, parseDigests(out), true
	case 0:
		c.code, c.said = 1, "run exited 0, and its job did not"
	}
}

func (c *caller) prefetch() {
	here := []string{"prefetch", "--json", fmt.Sprint("--label=machine=", c.on), "--site=" + c.machine.Node.Site}
	out, _ := c.kettle(append(here, c.request()...)...)
	c.follow(out)
}

// hash reads a folder as the user. A held one may have nothing but the release's files.
func (c *caller) hash(path string) map[string]string {
	_, out, _ := c.exec(false, "sh", "-c", `[ -e "$0" ] && `+digests, path)
	got := parseDigests(out)
	maps.DeleteFunc(got, func(file, _ string) bool { return c.Do != "path" && strings.HasPrefix(file, folderRecord) })
	return got
}

func parseDigests(text string) map[string]string {
	got := map[string]string{}
	for line := range strings.Lines(text) {
		digest, path, _ := strings.Cut(strings.TrimSpace(line), "  ./")
		got[path] = digest
	}
	return got
}

func (c *caller) add() { c.offer("add", c.Flags...) }

func (c *caller) publish() { c.offer("publish", c.Target) }

// offer writes a checkpoint into a new folder, and adds or publishes it.
func (c *caller) offer(command string, args ...string) {
	into, release := c.take(1, func(*call) bool { return false })
	defer release()
	if err := c.write(into[0].path, c.asked); err != nil {
		c.code, c.said, c.quit = noRoom, errors.Join(err, os.RemoveAll(into[0].path)).Error(), true
		return
	}
	// Whoever hashes the folder must name it alike: promise 2.
	_, c.id, _ = c.exec(false, c.fleet.kettle, "hash", into[0].path)
	c.gotID, _ = c.kettle(slices.Concat([]string{command, into[0].path, fmt.Sprint("--timeout=", c.timeout)}, args)...)
}

func (c *caller) write(dir string, release history.Release) error {
	for _, e := range release.Files {
		path := filepath.Join(dir, e.Path)
		content, err := io.ReadAll(c.fleet.lab.Hub.Open(e.SHA256))
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, content, 0o644))
		if err != nil {
			return err
		}
	}
	return exec.Command("chown", "-R", fmt.Sprint(c.User), dir).Run()
}

// overwrite writes into every large file that the user has on the machine, as a job does that saves over its input.
// The files' sizes stay, and so may their times.
func (c *caller) overwrite() {
	folders, release := c.take(len(c.fleet.Steps)+1, func(*call) bool { return true })
	defer release()
	for _, d := range folders {
		if c.User == root || d.first.Do == "add" { // Only these can write to an inode that the store shares.
			c.spoil(c.hash(d.path))
		}
		c.exec(false, "sh", "-c", `for f in "$0"/*.*; do
			time=$(stat -c %y "$f"); chmod u+w "$f"; echo spoiled 1<>"$f"; [ $1 = 0 ] || touch -d "$time" "$f"
		done`, d.path, fmt.Sprint(c.Version%2))
	}
}

// spoil records the loss of the files that overwrite is about to write to.
func (c *caller) spoil(files map[string]string) {
	c.fleet.mu.Lock()
	defer c.fleet.mu.Unlock()
	for path, digest := range files {
		if !strings.Contains(path, "/") {
			c.fleet.lose(loss{on: c.on, at: c.from, how: overwritten, file: digest})
		}
	}
}

// meddle changes the folders that the user has pulled into, in ways that touch no inode of the store's.
func (c *caller) meddle() {
	folders, release := c.take(len(c.fleet.Steps)+1, func(first *call) bool { return first.Do == "pull" })
	defer release()
	script := []string{
		`rm -rf $1 extra`,
		`ln -sf mine $2; ln -sf mine $1`,
		`cp $1 new && echo spoiled 1<>new && touch -r $1 new && mv -f new $1`,
		`for f in $2 notes*; do [ -f "$f" ] && [ ! -L "$f" ] && echo more >>"$f"; done`,
	}[c.Version%4]
	for _, d := range folders {
		c.exec(false, "sh", "-c", `cd "$0" && echo mine >mine || exit; `+script, d.path, shard, config)
	}
}

func (c *caller) manage() { c.kettle(append([]string{c.Do, c.Target}, c.Flags...)...) }

// pin notes how many files of each of the target's versions were there throughout the call. A pin that lacks files covers the rest.
// After any other failure the outcome is unknown, so an earlier pin counts if there is one.
func (c *caller) pin() {
	before, _ := c.fleet.list(c.ctx, c.on)
	c.manage()
	after, _ := c.fleet.list(c.ctx, c.on)
	c.pinnedFiles = map[string]int{}
	covered := after.Releases
	if !c.ok() && !strings.Contains(c.said, "has pinned only") {
		covered = slices.DeleteFunc(slices.Clone(before.Releases), func(r listed) bool { return r.Pinned || c.refused() })
	}
	name, tag, tagged := strings.Cut(c.Target, "@")
	for _, r := range covered {
		if r.Name == name && (!tagged || slices.Contains(r.Revisions, tag)) {
			c.pinnedFiles[r.Name+r.Version] = min(before.sealed(r), after.sealed(r))
		}
	}
}

func (c *caller) unpublish() { c.kettle("unpublish", c.Target, fmt.Sprint("--timeout=", c.timeout)) }

func (c *caller) collect() { c.kettle(append([]string{"gc", "--unused-for=1s"}, c.Flags...)...) }

// remove removes a target, and then looks for it.
func (c *caller) remove() {
	if c.manage(); c.ok() {
		_, c.shown, _ = c.exec(false, c.fleet.kettle, "ls", c.Target)
	}
}

// miss asks for a revision or a file that the target does not have.
func (c *caller) miss() {
	to, timeout := "--to="+filepath.Join(c.home(), "nothing"), fmt.Sprint("--timeout=", c.timeout)
	switch c.Version % 4 {
	case 0:
		c.kettle("pull", to, timeout, c.Target+"@absent")
	case 1:
		c.kettle("pull", to, timeout, c.Target, "absent.json")
	case 2:
		c.digest("/"+c.Target+"/resolve/absent/"+shard, "")
	default:
		c.digest("/"+c.Target+"/resolve/main/absent.json", "")
	}
	c.got = nil
}

func (c *caller) drain() {
	c.kettle("drain", fmt.Sprint("--timeout=", time.Second+c.For))
	sleep(c.ctx, c.For)
	c.undrain()
}

func (c *caller) undrain() {
	f := c.fleet
	from := f.lab.Now()
	code, _, _ := c.exec(false, f.kettle, "drain", "--undo", fmt.Sprint("--timeout=", c.timeout))
	f.mu.Lock()
	defer f.mu.Unlock()
	f.undrains = append(f.undrains, &call{on: c.on, span: span{from, f.lab.Now()}, code: code})
}

// retire drains a machine that is to be switched off if that succeeds.
func (c *caller) retire() {
	if _, ok := c.kettle("drain", "--timeout=3s"); !ok {
		c.undrain()
	}
}

// look runs one of the commands that change nothing.
func (c *caller) look() {
	c.shown, _ = c.kettle([]string{"status", "ls", "nodes", "doctor"}[c.Version%4], "--json")
}
