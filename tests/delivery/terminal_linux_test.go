package delivery

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAJobOnATerminalGetsEachInterruptOnce(t *testing.T) {
	m := newMachine(t, 0, public)
	keyboard, err := os.OpenFile("/dev/ptmx", os.O_RDWR|syscall.O_NOCTTY, 0)
	if err != nil {
		t.Skip("this test needs a terminal:", err)
	}
	defer keyboard.Close()
	m.Must(unix.IoctlSetPointerInt(int(keyboard.Fd()), unix.TIOCSPTLCK, 0))
	number, err := unix.IoctlGetInt(int(keyboard.Fd()), unix.TIOCGPTN)
	m.Must(err)
	terminal, err := os.OpenFile(fmt.Sprint("/dev/pts/", number), os.O_RDWR|syscall.O_NOCTTY, 0)
	m.Must(err)
	defer terminal.Close()

	root := m.user(0)
	const script = `trap "printf i >>log" INT; trap "printf u >>log" USR1; printf s >log; while :; do sleep 0.05; done`
	job := root.Command("env", "--default-signal", root.Command("kettle").Path, "run", public.Name, "--", "sh", "-c", script)
	job.Stdin, job.SysProcAttr = terminal, &syscall.SysProcAttr{Setsid: true, Setctty: true}
	m.Must(job.Start())
	defer func() { _, _ = job.Process.Kill(), job.Wait() }()
	await := func(want string) {
		m.Await("the job has logged "+want, func() bool {
			log, _ := os.ReadFile(filepath.Join(root.Home, "log"))
			return string(log) == want
		})
	}
	await("s")
	m.Must(job.Process.Signal(syscall.SIGINT))
	await("si")
	_, err = keyboard.WriteString("\x03")
	m.Must(err)
	await("sii")
	m.Must(job.Process.Signal(syscall.SIGUSR1)) // It is passed on after any second interrupt.
	await("siiu")
}
