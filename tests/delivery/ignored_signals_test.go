package delivery

import (
	"errors"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// underIgnored runs a script as a job whose caller ignores a signal, and has all others at their defaults. RUN is the ID of `kettle run`.
func underIgnored(m machine, signal, script string) (output string) {
	alice := m.user(aliceUID)
	return alice.Start("sh", "-c", `RUN=$$ exec env --default-signal --ignore-signal="$0" "$@"`,
		signal, alice.Command("kettle").Path, "run", public.Name, "--", "sh", "-c", script)().Stdout
}

func TestAJobIgnoresTheHangupsAndInterruptsThatItsCallerIgnored(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	for _, signal := range []string{"HUP", "INT"} {
		if got := underIgnored(m, signal, "kill -"+signal+" $RUN $$; echo alive"); got != "alive" {
			t.Errorf("after %s the job says %q", signal, got)
		}
	}
}

func TestAJobThatCatchesInterruptsGetsThemThoughItsCallerIgnoredThem(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	catcher := `exec env --default-signal sh -c 'trap "echo caught; exit" INT; kill -INT $RUN; for i in $(seq 600); do sleep 0.1; done'`
	if got := underIgnored(m, "INT", catcher); got != "caught" {
		t.Errorf("the job says %q", got)
	}
}

func TestAJobIgnoresTheOtherSignalsThatItsCallerIgnored(t *testing.T) {
	var verdict error
	switch got := underIgnored(newMachine(t, daemonUID, public), "USR1", "echo begun; kill -USR1 $$; echo alive"); {
	case !strings.HasPrefix(got, "begun"):
		t.Fatalf("the job says %q", got)
	case got == "begun":
		verdict = errors.New("USR1 has ended the job")
	}
	knownissue.Expect(t, verdict)
}
