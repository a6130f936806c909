package cli

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/cli/build"
)

func TestTheCommandAndTheFlagPrintTheRelease(t *testing.T) {
	for _, arg := range []string{"version", "--version"} {
		var out strings.Builder
		if code := Main([]string{arg}, &out, &out); code != exitOK || out.String() != "kettle version "+build.Version()+"\n" {
			t.Errorf("%s exits %d, and prints %q", arg, code, &out)
		}
	}
}
