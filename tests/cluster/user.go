package cluster

import (
	"cmp"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// User is an account on the machine, with a folder of its own.
type User struct {
	c    *Cluster
	UID  int
	Home string
	// Env is added to the environment of the user's commands.
	Env []string
	// program is the user's kettle, if that is not the one under test.
	program string
}

// User returns a user with a new home. Any but the test's own needs root.
func (c *Cluster) User(uid int) User {
	c.Helper()
	if uid != os.Geteuid() && os.Geteuid() != 0 {
		Missing(c.T, "root, to act as other users")
	}
	home, err := os.MkdirTemp(c.dir, "home-")
	c.Must(err)
	c.Must(os.Chmod(home, 0o755))
	c.Must(os.Chown(home, uid, -1))
	return User{c: c, UID: uid, Home: home}
}

// Me returns the test's own user, with a new home.
func (c *Cluster) Me() User { return c.User(os.Geteuid()) }

// With returns the user with more variables.
func (u User) With(env ...string) User {
	u.Env = append(env, u.Env...)
	return u
}

// Command returns a command that runs in the user's home, away from the machine's
// own settings. The program "kettle" is the one under test.
func (u User) Command(program string, args ...string) *exec.Cmd {
	if program == "kettle" {
		program = cmp.Or(u.program, binary)
	}
	cmd := exec.CommandContext(u.c.Context(), program, args...)
	cmd.Dir = u.Home
	cmd.Env = append([]string{"HOME=" + u.Home, "PATH=" + os.Getenv("PATH"), "KETTLE_CONFIG=" + os.DevNull, "GORACE=atexit_sleep_ms=0"}, u.Env...)
	if u.UID != os.Geteuid() {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(u.UID), Gid: uint32(u.UID)}}
	}
	return cmd
}

// Result is how a command ended.
type Result struct {
	Code           int
	Stdout, Stderr string
}

// Start starts a command, and returns a function that waits for it.
func (u User) Start(program string, args ...string) (wait func() Result) {
	u.c.Helper()
	var stdout, stderr strings.Builder
	cmd := u.Command(program, args...)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	u.c.Must(cmd.Start())
	return func() Result {
		defer time.AfterFunc(Patience, func() { _ = cmd.Process.Kill() }).Stop()
		_ = cmd.Wait() // The exit code says it all.
		return Result{cmd.ProcessState.ExitCode(), strings.TrimSpace(stdout.String()), stderr.String()}
	}
}

// Run runs a command that must exit with the given code.
func (u User) Run(code int, program string, args ...string) Result {
	u.c.Helper()
	r := u.Start(program, args...)()
	if r.Code != code {
		u.c.Fatalf("%s %q exited with %d, not %d:\n%s\n%s", program, args, r.Code, code, r.Stdout, r.Stderr)
	}
	return r
}
