package process

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestMeasuresAChildAliveAndDead(t *testing.T) {
	p, err := Start(exec.Command("sh", "-c", "while :; do :; done"))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	for p.CPU() < 50*time.Millisecond {
		time.Sleep(10 * time.Millisecond)
	}
	if resident, peak := p.Memory(); resident == 0 || peak < resident {
		t.Errorf("Memory = %d, %d", resident, peak)
	}
	p.Kill()
	if code, _ := p.Wait(); code != -1 || p.Running() || p.CPU() < 40*time.Millisecond {
		t.Errorf("after Kill: code %d, running %v, CPU %v", code, p.Running(), p.CPU())
	}
}

func TestAStoppedChildHasStoppedWhenSignalReturns(t *testing.T) {
	p, err := Start(exec.Command("sh", "-c", "while :; do :; done"))
	if err != nil {
		t.Fatal(err)
	}
	defer p.Kill()
	for range 200 {
		p.Signal(syscall.SIGSTOP)
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.cmd.Process.Pid))
		if err != nil || !strings.Contains(string(stat), ") T ") {
			t.Fatalf("the child's state is %.20q (%v)", stat, err)
		}
		p.Signal(syscall.SIGCONT)
	}
}

func TestMachineRoom(t *testing.T) {
	if room, err := MachineRoom(); err != nil || room.Memory <= 0 || room.Threads <= 0 {
		t.Errorf("MachineRoom = %+v, %v", room, err)
	}
}
