package cli

import (
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/kettle-swarm/kettle/internal/cli/config"
)

func TestEveryCommandRefusesARepeatOfAFlagThatTakesOneValue(t *testing.T) {
	for _, cmd := range newRootCommand().Commands() {
		cmd.Flags().VisitAll(func(f *pflag.Flag) {
			err := config.RefuseRepeats(cmd.Flags(), []string{"--" + f.Name + "=1", "x", "--" + f.Name + "=2"})
			kind := f.Value.Type()
			repeatable := strings.HasSuffix(kind, "Slice") || strings.HasSuffix(kind, "Array") || strings.Contains(f.Usage, "repeatable")
			if (err == nil) != repeatable {
				t.Errorf("%s --%s, a %s, gives %v", cmd.Name(), f.Name, kind, err)
			}
		})
	}
}

func TestARepeatedFlagIsAMistakeInTheCommandLine(t *testing.T) {
	for line, want := range map[string]string{
		"serve --data a --site x --data b":     "--data is given twice",
		"serve --listen 7400 --listen=7401":    "--listen is given twice",
		"torrent x -o a --output b":            "--output is given twice",
		"pull org/model --to a --local-dir b":  "local-dir",
		"run org/model -q -q -- no-such-thing": "--quiet is given twice",
	} {
		var said strings.Builder
		if code := Main(strings.Fields(line), io.Discard, &said); code != exitInvalid || !strings.Contains(said.String(), want) {
			t.Errorf("%s exits %d: %s", line, code, &said)
		}
	}
	jobsOwn := slices.Repeat([]string{"--quiet"}, 2)
	if code := Main(append(strings.Fields("run org/model -- no-such-thing"), jobsOwn...), io.Discard, io.Discard); code != exitNoCommand {
		t.Errorf("a job's own repeated flag exits %d", code)
	}
}
