package publishing

import (
	"strings"
	"testing"
)

func TestAnIdentifierIsNotUnknownWhileASiteDoesNotAnswer(t *testing.T) {
	f := start(t, 2, 1)
	id := f.kettle(0, f.there[0], "add", f.write(checkpoint("one"))).Stdout
	f.there[0].Kill()
	f.Await("the site is missed", func() bool { return strings.Contains(f.here[0].Status(), `remote site \"there\"`) })
	f.refused(unavailable, f.here[0], "pull "+id[:12], "there")
	f.Await("a pull names the silent site", func() bool {
		return strings.Contains(f.kettle(unavailable, f.here[0], "pull", id, "--timeout", "3s", "--to", f.Me().Home).Stderr, "site there")
	})
	f.there[0].Boot()
	f.expect(f.here[0], id, "one")
}
